package com.example.safety;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.sun.management.ThreadMXBean;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.protobuf.ProtoUtils;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Messages that are too large to record. */
final class GrpcCases {
  private static final int MESSAGE_BYTES = 4 << 20;

  static final List<Case> ALL =
      List.of(new Case("grpc-large-message", 1, GrpcCases::sendLargeMessage));

  private GrpcCases() {}

  /** The server never answers, so the library itself does not serialize the message. */
  private static Object sendLargeMessage(Environment environment, int size)
      throws IOException, InterruptedException {
    var marshaller = ProtoUtils.marshaller(BytesValue.getDefaultInstance());
    var method =
        MethodDescriptor.newBuilder(marshaller, marshaller)
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName("shop.Files/Store")
            .build();
    BytesValue message = BytesValue.of(ByteString.copyFrom(new byte[MESSAGE_BYTES]));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      ManagedChannel channel =
          ManagedChannelBuilder.forAddress("127.0.0.1", server.getLocalPort())
              .usePlaintext()
              .build();
      try {
        ClientCall<BytesValue, BytesValue> call = channel.newCall(method, CallOptions.DEFAULT);
        call.start(new ClientCall.Listener<>() {}, new Metadata());
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        call.sendMessage(message);
        return threads.getCurrentThreadAllocatedBytes() - startBytes < 2L * MESSAGE_BYTES;
      } finally {
        channel.shutdownNow().awaitTermination(30, TimeUnit.SECONDS);
      }
    }
  }
}
