package com.example.grpc;

import com.google.protobuf.Message;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.ServerBuilder;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * On {@code POST /STUB/METHOD}, calls its own gRPC server and answers with the status. Its argument
 * is the class name of a Netty server builder.
 */
public final class GrpcApplication {
  private static final String REQUEST = "name: 'ann' password: 'hunter2'";
  private static final ExecutorService POOL = Executors.newCachedThreadPool();

  public enum Stub {
    BLOCKING,
    FUTURE,
    ASYNC
  }

  private GrpcApplication() {}

  public static void main(String[] arguments) throws Exception {
    InetSocketAddress freePort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    ServerServiceDefinition.Builder service = ServerServiceDefinition.builder("bank.v1.Accounts");
    for (String name : List.of("Echo", "EchoLater", "Refuse", "Throw", "Hang", "Watch")) {
      service.addMethod(
          describeMethod(name),
          ServerCalls.asyncUnaryCall((request, response) -> handleCall(name, request, response)));
    }
    ServerBuilder<?> builder =
        (ServerBuilder<?>)
            Class.forName(arguments[0])
                .getMethod("forAddress", SocketAddress.class)
                .invoke(null, freePort);
    int grpcPort = builder.addService(service.build()).build().start().getPort();
    Metadata credentials = new Metadata();
    credentials.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer opensesame");
    Channel channel =
        ManagedChannelBuilder.forAddress("127.0.0.1", grpcPort)
            .usePlaintext()
            .intercept(MetadataUtils.newAttachHeadersInterceptor(credentials))
            .build();
    HttpServer server = HttpServer.create(freePort, 0);
    server.createContext("/", exchange -> handleRequest(exchange, channel));
    server.start();
    System.out.println("port " + server.getAddress().getPort());
  }

  private static void handleRequest(HttpExchange exchange, Channel channel) throws IOException {
    String[] path = exchange.getRequestURI().getPath().split("/", -1);
    Message request = Accounts.parseAccount(REQUEST);
    Status status;
    try {
      Message response = sendCall(channel, Stub.valueOf(path[1]), path[2], request);
      status = response.equals(request) ? Status.OK : Status.DATA_LOSS;
    } catch (ExecutionException | InterruptedException | RuntimeException failure) {
      status = Status.fromThrowable(failure);
    }
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(status.getCode().name().getBytes(StandardCharsets.UTF_8));
    }
  }

  private static Message sendCall(Channel channel, Stub stub, String name, Message request)
      throws ExecutionException, InterruptedException {
    MethodDescriptor<Message, Message> method = describeMethod(name);
    CallOptions options =
        CallOptions.DEFAULT.withDeadlineAfter(
            name.equals("Hang") ? 50 : 120_000, TimeUnit.MILLISECONDS);
    return switch (stub) {
      case BLOCKING -> ClientCalls.blockingUnaryCall(channel, method, options, request);
      case FUTURE -> ClientCalls.futureUnaryCall(channel.newCall(method, options), request).get();
      case ASYNC -> {
        ResponseFuture response = new ResponseFuture();
        ClientCalls.asyncUnaryCall(channel.newCall(method, options), request, response);
        yield response.awaitMessage();
      }
    };
  }

  private static void handleCall(String name, Message request, StreamObserver<Message> response) {
    switch (name) {
      case "EchoLater" ->
          Context.currentContextExecutor(POOL).execute(() -> handleCall("Echo", request, response));
      case "Refuse" ->
          response.onError(Status.ALREADY_EXISTS.withDescription("100% taken").asException());
      case "Throw" -> throw new IllegalStateException("expected");
      case "Hang" -> {}
      default -> {
        var unused = UUID.randomUUID();
        response.onNext(request);
        response.onCompleted();
      }
    }
  }

  private static MethodDescriptor<Message, Message> describeMethod(String name) {
    MethodDescriptor.Marshaller<Message> marshaller = ProtoUtils.marshaller(Accounts.PROTOTYPE);
    return MethodDescriptor.newBuilder(marshaller, marshaller)
        .setFullMethodName("bank.v1.Accounts/" + name)
        .setType(name.equals("Watch") ? MethodType.SERVER_STREAMING : MethodType.UNARY)
        .build();
  }

  private static final class ResponseFuture implements StreamObserver<Message> {
    private final CompletableFuture<Message> result = new CompletableFuture<>();
    private final CountDownLatch closed = new CountDownLatch(1);

    Message awaitMessage() throws ExecutionException, InterruptedException {
      closed.await();
      return result.get();
    }

    @Override
    public void onNext(Message message) {
      result.complete(message);
    }

    @Override
    public void onError(Throwable failure) {
      result.completeExceptionally(failure);
      closed.countDown();
    }

    @Override
    public void onCompleted() {
      closed.countDown();
    }
  }
}
