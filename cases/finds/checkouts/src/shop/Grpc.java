package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/** Calls the ledger service by gRPC, with the request as JSON in a StringValue. */
class Grpc {
  static final io.grpc.MethodDescriptor.Marshaller<com.google.protobuf.StringValue> MARSHALLER =
      io.grpc.protobuf.ProtoUtils.marshaller(com.google.protobuf.StringValue.getDefaultInstance());
  static final io.grpc.ManagedChannel CHANNEL =
      io.grpc.ManagedChannelBuilder.forAddress("127.0.0.1", getPort("ledger"))
          .usePlaintext()
          .build();

  static io.grpc.MethodDescriptor<com.google.protobuf.StringValue, com.google.protobuf.StringValue>
      createMethod(String flow, String action) {
    return io.grpc.MethodDescriptor.newBuilder(MARSHALLER, MARSHALLER)
        .setType(io.grpc.MethodDescriptor.MethodType.UNARY)
        .setFullMethodName(flow + "/" + action)
        .build();
  }

  static boolean callLedger(String action, Request request) {
    try {
      io.grpc.stub.ClientCalls.blockingUnaryCall(
          CHANNEL,
          createMethod(request.flow(), action),
          io.grpc.CallOptions.DEFAULT.withDeadlineAfter(20, java.util.concurrent.TimeUnit.SECONDS),
          com.google.protobuf.StringValue.of(
              new JSONObject(request.body().toMap()).put("id", request.id()).toString()));
      return true;
    } catch (io.grpc.StatusRuntimeException failure) {
      if (failure.getStatus().getCode() != io.grpc.Status.Code.FAILED_PRECONDITION) throw failure;
      return false;
    }
  }

  static void serveForever() throws Exception {
    var builder =
        io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder.forAddress(
            new java.net.InetSocketAddress("127.0.0.1", getPort("ledger")));
    for (String flow : FLOWS.keySet()) {
      var service = io.grpc.ServerServiceDefinition.builder(flow);
      for (String action : List.of("takeUnit", "returnUnit", "addToBalance"))
        service.addMethod(
            createMethod(flow, action),
            io.grpc.stub.ServerCalls.asyncUnaryCall(
                (message, observer) -> {
                  JSONObject body = new JSONObject(message.getValue());
                  Reply reply =
                      dispatchRequest(new Request(flow, action, body.getString("id"), body, null));
                  if (reply.status() != 200) {
                    observer.onError(
                        (reply.status() == 409
                                ? io.grpc.Status.FAILED_PRECONDITION
                                : io.grpc.Status.INTERNAL)
                            .asRuntimeException());
                    return;
                  }
                  observer.onNext(com.google.protobuf.StringValue.of(reply.body()));
                  observer.onCompleted();
                }));
      builder.addService(service.build());
    }
    builder.build().start().awaitTermination();
  }
}
