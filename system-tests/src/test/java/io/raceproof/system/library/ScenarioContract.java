package io.raceproof.system.library;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.system.ServiceFixture;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Pairs of concurrent requests to bugs and correct twins, from the agent to the verdicts. */
abstract class ScenarioContract extends ServiceFixture {
  final int redisPort = servicePort + 1;
  private final RequestPairs requests = new RequestPairs(servicePort);
  private final List<String> bugs;
  private final List<String> twins;

  ScenarioContract(List<String> bugs, List<String> twins) {
    this.bugs = bugs;
    this.twins = twins;
  }

  @Test
  void reproducesEveryBugAndNoTwin() throws Exception {
    startStore("redis", redisPort);
    waitForPort(redisPort);
    startServices();

    awaitWhileRunning()
        .pollInterval(Duration.ofSeconds(1))
        .untilAsserted(
            () -> {
              requests.sendPairs(Stream.concat(bugs.stream(), twins.stream()));
              JsonNode findings = listFindings();
              assertThat(listScenarios(findings, REPRODUCED))
                  .as("%s", findings)
                  .hasSameElementsAs(bugs);
              assertThat(listScenarios(findings, "refuted")).as("%s", findings).containsAll(twins);
              assertThat(listScenarios(findings, "pending")).as("%s", findings).isEmpty();
            });
    assertThat(directory.resolve("service.log")).content().doesNotContain("raceproof-agent:");
    assertThat(listFindings().valueStream().filter(finding -> hasState(finding, REPRODUCED)))
        .map(
            finding ->
                finding
                    .required("resources")
                    .valueStream()
                    .map(ScenarioContract::getScenario)
                    .collect(Collectors.toSet()))
        .as("the scenarios of each report")
        .allMatch(
            scenarios -> scenarios.size() == 1 || getBugsWithOneCause().containsAll(scenarios));
    checkReports();
  }

  /** Returns the bugs that share their faulty lines, and so may share a report. */
  Set<String> getBugsWithOneCause() {
    return Set.of();
  }

  void startServices() throws IOException {
    startService(writeConfiguration("cluster", Map.of()));
  }

  void checkReports() throws IOException {}

  private static List<String> listScenarios(JsonNode findings, String state) {
    return findings
        .valueStream()
        .filter(finding -> hasState(finding, state))
        .flatMap(finding -> finding.required("resources").valueStream())
        .map(ScenarioContract::getScenario)
        .distinct()
        .toList();
  }

  private static boolean hasState(JsonNode finding, String state) {
    return finding.required("state").asText().matches(state);
  }

  private static String getScenario(JsonNode resource) {
    return resource.asText().split(":", 2)[0];
  }
}
