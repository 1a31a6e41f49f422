package io.raceproof.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raceproof.server.security.Credentials;
import io.raceproof.server.security.CredentialsGenerator;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLEngine;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A server whose TLS handshakes are slow, as those of a saturated leader are. */
class HandshakeQueueTest {
  private static final int MAX_HANDSHAKE_COUNT = 2;
  private static final int CALLER_COUNT = 12;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private static Credentials credentials;

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Server server = new Server();
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final AtomicInteger handshakeCount = new AtomicInteger();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final CompletableFuture<Boolean> handshakesResumed = new CompletableFuture<>();
  private final CompletableFuture<Boolean> requestsResumed = new CompletableFuture<>();
  private String url;

  @BeforeAll
  static void createCredentials(@TempDir Path directory) throws IOException {
    credentials = CredentialsGenerator.createCredentials(directory.resolve("tls"), List.of());
  }

  @BeforeEach
  void startServer() throws Exception {
    SslContextFactory.Server tls =
        new SslContextFactory.Server() {
          @Override
          public void customize(SSLEngine engine) {
            super.customize(engine);
            connectionCount.incrementAndGet();
            engine.setHandshakeApplicationProtocolSelector(
                (unused, protocols) -> {
                  handshakeCount.incrementAndGet();
                  handshakesResumed.join();
                  return "";
                });
          }
        };
    tls.setSslContext(credentials.createNodeContext());
    HttpConfiguration http = new HttpConfiguration();
    http.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
    ServerConnector connector =
        new ServerConnector(
            server, new HandshakeQueue(tls, MAX_HANDSHAKE_COUNT), new HttpConnectionFactory(http));
    connector.setHost("127.0.0.1");
    server.addConnector(connector);
    server.setHandler(
        new Handler.Abstract() {
          @Override
          public boolean handle(Request request, Response response, Callback callback) {
            requestCount.incrementAndGet();
            requestsResumed.join();
            callback.succeeded();
            return true;
          }
        });
    server.start();
    // The start creates engines without connections.
    connectionCount.set(0);
    url = "https://127.0.0.1:" + connector.getLocalPort();
  }

  @AfterEach
  void stopServer() throws Exception {
    handshakesResumed.complete(true);
    requestsResumed.complete(true);
    threads.shutdown();
    server.stop();
  }

  @Test
  void serverComputesFewHandshakesAtATimeWhileTheirRequestsRun() throws Exception {
    List<Future<Integer>> calls = new ArrayList<>();
    for (int index = 0; index < CALLER_COUNT; index++) {
      calls.add(threads.submit(this::sendRequestWithProtocols));
    }
    await().atMost(TIMEOUT).until(() -> connectionCount.get() == CALLER_COUNT);
    await().atMost(TIMEOUT).until(() -> handshakeCount.get() >= MAX_HANDSHAKE_COUNT);
    Thread.sleep(500);
    assertThat(handshakeCount).hasValue(MAX_HANDSHAKE_COUNT);

    handshakesResumed.complete(true);
    await().atMost(TIMEOUT).until(() -> requestCount.get() == CALLER_COUNT);
    requestsResumed.complete(true);
    for (Future<Integer> call : calls) {
      assertThat(call.get()).isEqualTo(200);
    }
  }

  /** The server stalls a handshake as it selects one of the application protocols. */
  private int sendRequestWithProtocols() throws IOException, InterruptedException {
    return HttpClient.newBuilder()
        .sslContext(credentials.createClientContext())
        .build()
        .send(
            HttpRequest.newBuilder(URI.create(url)).build(), HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }
}
