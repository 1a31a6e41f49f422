package shop;

import com.google.protobuf.Int32Value;
import io.grpc.*;
import io.grpc.netty.shaded.io.grpc.netty.*;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.*;
import java.net.InetSocketAddress;
import java.util.*;
import java.util.concurrent.*;

/**
 * A dispatcher streams each job to its connected worker, and keeps the job if none is connected.
 * The worker stores it in Redis.
 */
public class Subscriptions {
  static final MethodDescriptor.Marshaller<Int32Value> MARSHALLER =
      ProtoUtils.marshaller(Int32Value.getDefaultInstance());
  static final MethodDescriptor<Int32Value, Int32Value> METHOD =
      MethodDescriptor.newBuilder(MARSHALLER, MARSHALLER)
          .setType(MethodDescriptor.MethodType.SERVER_STREAMING)
          .setFullMethodName("shop.Jobs/Subscribe")
          .build();
  static volatile ServerCallStreamObserver<Int32Value> worker;
  static ManagedChannel channel;

  public static Object startDispatcher(Map<String, String> parameters, byte[] body)
      throws Exception {
    return NettyServerBuilder.forAddress(
            new InetSocketAddress("127.0.0.1", Integer.getInteger("grpc")))
        .addService(
            ServerServiceDefinition.builder("shop.Jobs")
                .addMethod(
                    METHOD,
                    ServerCalls.asyncServerStreamingCall(
                        (request, stream) ->
                            worker = (ServerCallStreamObserver<Int32Value>) stream))
                .build())
        .build()
        .start();
  }

  public static Object dispatchJob(Map<String, String> parameters, byte[] body) {
    if (worker == null || worker.isCancelled()) return "kept";
    worker.onNext(Int32Value.of(1));
    return "sent";
  }

  public static Object startWorker(Map<String, String> parameters, byte[] body) {
    channel =
        ManagedChannelBuilder.forAddress("127.0.0.1", Integer.getInteger("grpc"))
            .usePlaintext()
            .build();
    var jobs =
        ClientCalls.blockingServerStreamingCall(
            channel, METHOD, CallOptions.DEFAULT, Int32Value.of(0));
    new Thread(() -> jobs.forEachRemaining(job -> Signups.REDIS.incr("handled"))).start();
    return "started";
  }
}
