package io.raceproof.sandbox.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.concurrent.DaemonThreads;
import io.raceproof.protocol.gate.ReplayEnvironment;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real client calls a real server through the router, which ends the client's TLS. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class GrpcTransportTest {
  private static final MethodDescriptor<String, String> METHOD =
      MethodDescriptor.newBuilder(new TextMarshaller(), new TextMarshaller())
          .setFullMethodName("test.Echo/Echo")
          .setType(MethodDescriptor.MethodType.UNARY)
          .build();
  private static final Metadata.Key<byte[]> DETAIL =
      Metadata.Key.of("detail-bin", Metadata.BINARY_BYTE_MARSHALLER);

  private Server server;
  private ManagedChannel channel;

  @BeforeAll
  void startServers(@TempDir Path directory) throws IOException {
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(
                ServerServiceDefinition.builder("test.Echo")
                    .addMethod(METHOD, ServerCalls.asyncUnaryCall(GrpcTransportTest::echoRequest))
                    .build())
            .build()
            .start();
    Router router =
        new Router(
            null,
            (destination, request) ->
                CompletableFuture.completedFuture(Optional.of(routeCall(destination, request))),
            new EventLoop(task -> DaemonThreads.startThread("router", task)),
            directory);
    channel =
        NettyChannelBuilder.forAddress("127.0.0.1", router.routeConnection("127.0.0.1", 443))
            .sslContext(
                GrpcSslContexts.forClient()
                    .trustManager(InsecureTrustManagerFactory.INSTANCE)
                    .build())
            .build();
  }

  @AfterAll
  void stopServers() {
    channel.shutdownNow();
    server.shutdownNow();
  }

  /** The largest message exceeds the flow-control windows of both sides. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5, 3_000_000})
  void forwardsMessages(int length) {
    assertThat(sendCall("x".repeat(length))).hasSize(length);
  }

  @Test
  void forwardsAnErrorWithItsTrailers() {
    assertThatThrownBy(() -> sendCall("refuse"))
        .hasMessage("ABORTED: 100% sold")
        .satisfies(
            failure ->
                assertThat(Status.trailersFromThrowable(failure).get(DETAIL))
                    .containsExactly(0, -1));
  }

  @Test
  void endsACallAsTheScheduleOrders() {
    assertThatThrownBy(() -> sendCall("time out")).hasMessage("DEADLINE_EXCEEDED");
    assertThatThrownBy(() -> sendCall("fail")).hasMessage("UNAVAILABLE");
    assertThat(sendCall("next")).isEqualTo("next");
  }

  private String sendCall(String request) {
    return ClientCalls.blockingUnaryCall(
        channel, METHOD, CallOptions.DEFAULT.withDeadlineAfter(2, TimeUnit.MINUTES), request);
  }

  private RecordedResponse routeCall(Destination destination, RecordedRequest request)
      throws IOException {
    assertThat(destination.port()).isEqualTo(443);
    return switch (request.body().content().toUtf8()) {
      case "time out" ->
          new RecordedResponse(
              ReplayEnvironment.TIMEOUT_STATUS, List.of(), HttpBody.of(Bytes.EMPTY));
      case "fail" -> throw new IOException("the replay failed the call");
      default ->
          HttpTransport.sendRequest((InetSocketAddress) server.getListenSockets().get(0), request);
    };
  }

  private static void echoRequest(String request, StreamObserver<String> response) {
    if (request.equals("refuse")) {
      Metadata trailers = new Metadata();
      trailers.put(DETAIL, new byte[] {0, -1});
      response.onError(Status.ABORTED.withDescription("100% sold").asException(trailers));
    } else {
      response.onNext(request);
      response.onCompleted();
    }
  }

  private static final class TextMarshaller implements MethodDescriptor.Marshaller<String> {
    @Override
    public InputStream stream(String text) {
      return new ByteArrayInputStream(Bytes.ofUtf8(text).unwrap());
    }

    @Override
    public String parse(InputStream stream) {
      try {
        return Bytes.wrap(stream.readAllBytes()).toUtf8();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
