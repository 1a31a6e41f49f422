package io.raceproof.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.server.testing.StubServer;
import java.io.IOException;
import java.util.List;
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
