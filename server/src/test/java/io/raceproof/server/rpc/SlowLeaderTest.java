package io.raceproof.server.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.server.security.TokenKind;
import io.raceproof.server.testing.StubServer;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SlowLeaderTest {
  private static final String RENEWED = "\"renewed\"";

  private final NodeClient client = new NodeClient(null, TokenKind.PEER);
  private final List<StubServer> servers = new ArrayList<>();
  private final CompletableFuture<Boolean> resumed = new CompletableFuture<>();
  private final AtomicInteger followerRequestCount = new AtomicInteger();

  @AfterEach
  void stopServers() {
    resumed.complete(true);
    servers.forEach(StubServer::close);
  }

  @Test
  void replyCountsAfterTheFollowersWereAsked() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    servers.add(
        new StubServer(
            exchange -> {
              resumed.join();
              boolean first = requestCount.incrementAndGet() == 1;
              sendResponse(exchange, first ? 200 : 503, first ? RENEWED : "{\"error\":\"no\"}");
            }));
    servers.add(
        new StubServer(
            exchange -> {
              sendResponse(exchange, 503, "{\"error\":\"not the leader\"}");
              resumed.complete(true);
            }));

    assertThat(createProxy(createControl(), ReplayQueue.class).renewLease("worker", 1))
        .isEqualTo(ReplayQueue.LeaseStatus.RENEWED);
  }

  @Test
  void bulkCallLeavesAPausedLeaderOnceASignOfLifeHasFoundItsSuccessor() throws Exception {
    CompletableFuture<Boolean> received = new CompletableFuture<>();
    servers.add(
        new StubServer(
            exchange -> {
              received.complete(true);
              resumed.join();
            }));
    servers.add(
        new StubServer(
            exchange ->
                sendResponse(
                    exchange,
                    200,
                    exchange.getRequestURI().getPath().endsWith("renewLease") ? RENEWED : "[]")));
    ControlClient control = createControl();
    var offer =
        new FutureTask<>(() -> createProxy(control, CandidateSink.class).offerWitnesses(List.of()));
    new Thread(offer).start();
    received.join();

    createProxy(control, ReplayQueue.class).renewLease("worker", 1);

    // The offer's own timeout is 20 s.
    assertThat(offer.get(10, TimeUnit.SECONDS)).isEmpty();
  }

  @Test
  void refusalOfAnOverloadedLeaderIsNotRepeatedToTheFollowers() throws IOException {
    servers.add(new StubServer(429, "{\"error\":\"the leader is overloaded\"}"));
    servers.add(new StubServer(exchange -> followerRequestCount.incrementAndGet()));

    assertThatThrownBy(
            () -> createProxy(createControl(), CandidateSink.class).offerWitnesses(List.of()))
        .hasMessage("the leader is overloaded");
    assertThat(followerRequestCount).hasValue(0);
  }

  @Test
  void connectionOutlastsTheTimeoutOfItsRequest() throws IOException {
    List<Integer> clientPorts = new CopyOnWriteArrayList<>();
    servers.add(
        new StubServer(
            exchange -> {
              clientPorts.add(exchange.getRemoteAddress().getPort());
              resumed.join();
              sendResponse(exchange, 200, "{}");
            }));
    String url = servers.get(0).url;
    assertThatThrownBy(() -> client.sendRequest(url, createRequest(Duration.ofMillis(300))))
        .isInstanceOf(ConnectException.class);
    await().pollDelay(Duration.ofMillis(200)).until(() -> !clientPorts.isEmpty());
    resumed.complete(true);

    // The late response may reach the pool after a newer connection, which then is on top of it.
    NodeClient.Request request = createRequest(Duration.ofSeconds(10));
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      await()
          .until(
              () -> {
                Callable<byte[]> call = () -> client.sendRequest(url, request);
                threads.invokeAll(Collections.nCopies(Set.copyOf(clientPorts).size(), call));
                return clientPorts.lastIndexOf(clientPorts.get(0)) > 0;
              });
    } finally {
      threads.shutdownNow();
    }
  }

  private static NodeClient.Request createRequest(Duration timeout) {
    return NodeClient.Request.post("/", new byte[1], timeout);
  }

  private ControlClient createControl() {
    return new ControlClient(client, servers.stream().map(server -> server.url).toList(), null);
  }

  private static <T> T createProxy(ControlClient control, Class<T> type) {
    return control.createProxy(type, Duration.ZERO);
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    exchange.getRequestBody().readAllBytes();
    exchange.sendResponseHeaders(status, body.length());
    exchange.getResponseBody().write(body.getBytes(UTF_8));
  }
}
