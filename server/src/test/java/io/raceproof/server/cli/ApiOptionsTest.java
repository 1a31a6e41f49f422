package io.raceproof.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import io.raceproof.server.testing.StubServer;
import java.io.IOException;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ApiOptionsTest {
  @Test
  void triesTheNextNodeIfTheFirstHasNoLeader() throws IOException {
    try (StubServer isolated = createNode(503, "{\"error\": \"the controllers have no leader\"}");
        StubServer healthy = createNode(200, "[]")) {
      ApiOptions api = new ApiOptions();
      api.addresses = List.of(isolated.url, healthy.url);
      assertThat(api.fetchResource("findings")).asString().isEqualTo("[]");

      api.addresses = List.of(isolated.url);
      assertThatThrownBy(() -> api.fetchResource("findings"))
          .hasMessage("the controllers have no leader");
    }
  }

  @Test
  void removalSucceedsIfAnAttemptWithoutAResponseHasRemovedTheNode() throws IOException {
    AtomicBoolean listed = new AtomicBoolean(true);
    HttpHandler handler =
        exchange -> {
          String body = listed.get() ? "{\"nodes\": [{\"id\": \"c3\"}]}" : "{\"nodes\": []}";
          int status = 200;
          if (exchange.getRequestURI().getPath().equals("/openapi.yaml")) {
            body = "title: Raceproof";
          } else if (exchange.getRequestMethod().equals("DELETE")) {
            body = "{\"error\": \"the removal failed\"}";
            status = listed.getAndSet(false) ? 503 : 404;
          }
          exchange.sendResponseHeaders(status, 0);
          exchange.getResponseBody().write(body.getBytes(UTF_8));
        };
    try (StubServer first = new StubServer(handler);
        StubServer second = new StubServer(handler)) {
      ApiOptions api = new ApiOptions();
      api.addresses = List.of(first.url, second.url);

      assertThatNoException().isThrownBy(() -> new NodesCommand().removeNode("c3", api));
      assertThatThrownBy(() -> new NodesCommand().removeNode("c3", api))
          .isInstanceOf(NoSuchElementException.class);
    }
  }

  @Test
  void drainOutlastsAnElection() throws IOException {
    AtomicBoolean electing = new AtomicBoolean(true);
    HttpHandler handler =
        exchange -> {
          String body = "title: Raceproof";
          int status = 200;
          if (exchange.getRequestURI().getPath().endsWith("/revision")) {
            body = "{\"revision\": 7}";
          } else if (exchange.getRequestURI().getPath().endsWith("/status")) {
            status = electing.getAndSet(false) ? 503 : 200;
            body =
                status == 503
                    ? "{\"error\": \"the controllers have no leader\"}"
                    : "{\"nodes\": [{\"id\": \"c3\", \"state\": \"drained\"}]}";
          }
          exchange.sendResponseHeaders(status, 0);
          exchange.getResponseBody().write(body.getBytes(UTF_8));
        };
    try (StubServer node = new StubServer(handler)) {
      ApiOptions api = new ApiOptions();
      api.addresses = List.of(node.url);

      assertThatNoException().isThrownBy(() -> new NodesCommand().drainNode("c3", 60, api));
      electing.set(true);
      assertThatThrownBy(() -> new NodesCommand().drainNode("c3", 0, api))
          .hasMessageContaining("no leader");
    }
  }

  private static StubServer createNode(int status, String body) throws IOException {
    return new StubServer(
        exchange -> {
          boolean identifies = exchange.getRequestURI().getPath().equals("/openapi.yaml");
          exchange.sendResponseHeaders(identifies ? 200 : status, 0);
          exchange
              .getResponseBody()
              .write((identifies ? "title: Raceproof" : body).getBytes(UTF_8));
        });
  }
}
