package io.raceproof.system.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.deployed.LateConsumerScenarios;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;

/** Verdicts that depend on a consumer which is not yet polling when a sandbox's run starts. */
class LateConsumerIT extends VerdictFixture {
  private final List<Object> timeoutArguments = new ArrayList<>();

  @Test
  void waitsForAConsumerThatStartsLate() throws Exception {
    raceWithSandboxDelay(Duration.ofSeconds(2), List.of("credit", "credit-fixed"));
    waitForVerdicts(List.of("credit"), List.of("credit-fixed"), "refuted");
  }

  @Test
  void decidesNothingWithoutTheConsumer() throws Exception {
    raceWithSandboxDelay(Duration.ofDays(1), List.of("credit-fixed"));
    waitForVerdicts(List.of(), List.of("credit-fixed"), "inconclusive");
    assertThat(listFindings().toString()).contains("polled for a published message");
  }

  @Test
  void pollOutlastsItsCommandTimeoutAtTheGate() throws Exception {
    timeoutArguments.add(getTimeoutFile());
    raceWithSandboxDelay(Duration.ofMillis(1), List.of("credit", "credit-fixed"));
    waitForVerdicts(List.of("credit"), List.of("credit-fixed"), "refuted");
  }

  private void raceWithSandboxDelay(Duration delay, List<String> scenarios) throws Exception {
    startStore("redis", servicePort + 1);
    waitForPort(servicePort + 1);
    try (Jedis redis = new Jedis("127.0.0.1", servicePort + 1)) {
      for (String scenario : scenarios) {
        String key = scenario + ":" + ENTITY_ID;
        redis.mset(key, "4250", key + ":ledger", "4250");
      }
    }
    Files.writeString(getDelayFile(), "1");
    Files.writeString(getTimeoutFile(), "600000");
    startService(writeConfiguration("cluster", Map.of()));
    // Only the sandbox's consumer may be late. One that production has never shown is a known bug.
    try (Jedis redis = new Jedis("127.0.0.1", servicePort + 1)) {
      awaitWhileRunning().until(() -> redis.info("clients").contains("blocked_clients:1"));
    }
    Files.writeString(getDelayFile(), Long.toString(delay.toMillis()));
    Files.writeString(getTimeoutFile(), "20");
    sendRequests(scenarios, 2);
  }

  private Path getDelayFile() {
    return directory.resolve("delay.txt");
  }

  private Path getTimeoutFile() {
    return directory.resolve("timeout.txt");
  }

  @Override
  protected List<Object> listArguments() {
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "-cp",
                CLASS_PATH,
                LateConsumerScenarios.class.getName(),
                servicePort,
                servicePort + 1,
                getDelayFile()));
    arguments.addAll(timeoutArguments);
    return arguments;
  }
}
