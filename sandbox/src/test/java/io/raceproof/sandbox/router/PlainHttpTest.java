package io.raceproof.sandbox.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class PlainHttpTest {
  private final ExecutorService threads = Executors.newFixedThreadPool(2);
  private final BlockingQueue<HeldCall> heldCalls = new LinkedBlockingQueue<>();
  private EventLoop loop;
  private InetSocketAddress routerAddress;

  private record HeldCall(
      RecordedRequest request, CompletableFuture<Optional<RecordedResponse>> outcome) {
    void echoBody() {
      outcome.complete(Optional.of(new RecordedResponse(200, List.of(), request.body())));
    }
  }

  @BeforeEach
  void startRouter(@TempDir Path directory) throws IOException {
    loop = new EventLoop(threads);
    CallHandler handler =
        (destination, request) -> {
          HeldCall call = new HeldCall(request, new CompletableFuture<>());
          heldCalls.add(call);
          return call.outcome;
        };
    int port = new Router(null, handler, loop, directory).routeConnection("127.0.0.1", 80);
    routerAddress = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  @AfterEach
  void stopThreads() {
    threads.shutdownNow();
  }

  @Test
  void holdsMoreCallsThanItHasThreads() throws Exception {
    List<CompletableFuture<RecordedResponse>> responses = new ArrayList<>();
    List<HeldCall> calls = new ArrayList<>();
    for (int index = 0; index < 50; index++) {
      responses.add(sendRequest("call " + index));
      calls.add(heldCalls.take());
    }

    for (int index = 49; index >= 0; index--) {
      calls.get(index).echoBody();
      assertThat(responses.get(index).get().body().content().toUtf8()).isEqualTo("call " + index);
    }
  }

  @Test
  void transfersBodiesThatExceedTheSocketBuffers() throws Exception {
    CompletableFuture<RecordedResponse> response = sendRequest("x".repeat(20_000_000));
    heldCalls.take().echoBody();

    assertThat(response.get().body().content().length()).isEqualTo(20_000_000);
  }

  @Test
  void emptyOutcomeClosesTheConnection() throws Exception {
    CompletableFuture<RecordedResponse> response = sendRequest("");
    heldCalls.take().outcome.complete(Optional.empty());

    assertThatThrownBy(response::get).hasCauseInstanceOf(IOException.class);
  }

  private CompletableFuture<RecordedResponse> sendRequest(String body) {
    return PlainHttp.sendRequest(
        loop,
        routerAddress,
        new RecordedRequest("POST", "/echo", List.of(), HttpBody.of(Bytes.ofUtf8(body))));
  }
}
