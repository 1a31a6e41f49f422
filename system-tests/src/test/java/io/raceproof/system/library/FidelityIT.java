package io.raceproof.system.library;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.state.FlagScenarios;
import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.system.ServiceFixture;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;

/** A sandbox whose service lacks a flag that production has set neither reports nor clears. */
class FidelityIT extends ServiceFixture {
  /** The sandbox omits a recorded WATCH in one scenario, and adds one in the other. */
  private static final Map<String, String> EXPECTED_REASONS =
      Map.of(
          "watched", "does not repeat its recorded WATCH", "unwatched", "one of them always waits");

  private final int redisPort = servicePort + 1;
  private final RequestPairs requests = new RequestPairs(servicePort);

  @Override
  protected List<Object> listArguments() {
    return List.of("-cp", CLASS_PATH, FlagScenarios.class.getName(), redisPort, servicePort);
  }

  @Test
  void leavesBothScenariosUndecided() throws IOException {
    startStore("redis", redisPort);
    waitForPort(redisPort);
    try (Jedis redis = new Jedis("127.0.0.1", redisPort, 0)) {
      redis.set(FlagScenarios.FLAG, "on");
    }
    startService(writeConfiguration("cluster", Map.of()));

    awaitWhileRunning()
        .pollInterval(Duration.ofSeconds(1))
        .untilAsserted(
            () -> {
              requests.sendPairs(EXPECTED_REASONS.keySet().stream());
              assertThat(
                      listFindings()
                          .valueStream()
                          .filter(FidelityIT::hasExpectedReason)
                          .map(FidelityIT::getScenario))
                  .containsAll(EXPECTED_REASONS.keySet());
            });
    assertThat(listFindings().valueStream().map(finding -> finding.required("state").asText()))
        .doesNotContain("confirmed", "anomaly");
  }

  private static boolean hasExpectedReason(JsonNode finding) {
    String expectedReason = EXPECTED_REASONS.get(getScenario(finding));
    return expectedReason != null
        && finding.required("state").asText().equals("inconclusive")
        && finding.path("reason").asText().contains(expectedReason);
  }

  private static String getScenario(JsonNode finding) {
    return finding.required("resources").path(0).asText().split(":", 2)[0];
  }
}
