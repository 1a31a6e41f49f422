package io.raceproof.system.library;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.system.ServiceFixture;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Pairs of concurrent requests to bugs and correct twins, from the agent to the verdicts. */
abstract class ScenarioContract extends ServiceFixture {
  final int redisPort = servicePort + 1;
  private final HttpClient client = HttpClient.newHttpClient();
  private final List<String> bugs;
  private final List<String> twins;
  private int nextId = 1000;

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
              sendRequestPairs();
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

  private void sendRequestPairs() {
    int id = nextId++;
    List<CompletableFuture<HttpResponse<Void>>> responses =
        Stream.concat(bugs.stream(), twins.stream())
            .map(
                scenario ->
                    URI.create("http://127.0.0.1:" + servicePort + "/" + scenario + "/" + id))
            .map(
                uri ->
                    HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.noBody()).build())
            .flatMap(request -> Stream.of(request, request))
            .map(request -> client.sendAsync(request, HttpResponse.BodyHandlers.discarding()))
            .toList();
    assertThat(responses).map(response -> response.join().statusCode()).containsOnly(204);
  }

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
