package io.raceproof.system.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.hop.HopShop;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;

/** Requests pass through a service that has no agent. */
class UnwatchedHopIT extends VerdictFixture {
  private static final String W3C_TRACE_ID = "4bf92f3577b34da6a3ce929d0e0e4736";

  private final int redisPort = servicePort + 1;
  private final int hopPort = servicePort + 2;
  private final HttpClient client = HttpClient.newHttpClient();
  private UnwatchedHop hop;
  private int nextId = ENTITY_ID;

  @BeforeEach
  void startServers() throws IOException {
    hop = new UnwatchedHop(hopPort, servicePort);
    startStore("redis", redisPort);
    waitForPort(redisPort);
    startService(writeConfiguration("cluster", Map.of()));
  }

  @AfterEach
  void stopHop() {
    hop.close();
  }

  @Test
  void raceIsConfirmedWhereverTheHopIs() throws IOException {
    for (String scenario : List.of("front", "wrapped", "between", "behind", "beside")) {
      awaitWhileRunning().until(() -> countSales(scenario, 2) == 2);
    }
    awaitWhileRunning().until(() -> countSales("fan-out", 1) == 2);
    assertThat(
            List.of(
                countSales("front-fixed", 2),
                countSales("between-fixed", 2),
                countSales("fan-out-fixed", 1),
                countSales("nested", 1)))
        .containsOnly(1L);

    awaitWhileRunning()
        .untilAsserted(
            () -> {
              JsonNode findings = saveFindings();
              assertThat(listScenarios(findings, "confirmed"))
                  .containsOnly("front", "wrapped", "between", "behind", "beside", "fan-out");
              assertThat(listScenarios(findings, "refuted"))
                  .contains("front-fixed", "between-fixed", "fan-out-fixed");
              assertThat(findings.findValuesAsText("state")).containsOnly("confirmed", "refuted");
            });
    String id =
        listFindings()
            .valueStream()
            .filter(finding -> finding.required("state").asText().equals("confirmed"))
            .findFirst()
            .orElseThrow()
            .required("id")
            .asText();
    assertThat(runRaceproof("show", id, "--json", getApiOption()).findValuesAsText("w3c_trace_id"))
        .containsOnly(W3C_TRACE_ID);
  }

  @Test
  void hopNeitherHidesASafeguardNorClearsADuplicate() throws IOException {
    List<String> guarded = List.of("claimed", "claimed-opaque");
    List<String> harmful = List.of("marked", "charged");
    for (String scenario : guarded) {
      awaitWhileRunning().until(() -> countSales(scenario, 2) == 1 && isOverdrawn(scenario));
    }
    for (String scenario : harmful) {
      awaitWhileRunning().until(() -> countSales(scenario, 2) == 2);
    }

    awaitWhileRunning()
        .untilAsserted(
            () -> {
              JsonNode findings = saveFindings();
              assertThat(listScenarios(findings, "pending")).isEmpty();
              assertThat(listScenarios(findings, ".*")).containsAll(guarded).containsAll(harmful);
            });
    JsonNode findings = saveFindings();
    SoftAssertions.assertSoftly(
        softly -> {
          softly
              .assertThat(listScenarios(findings, "confirmed"))
              .doesNotContainAnyElementsOf(guarded);
          softly
              .assertThat(listScenarios(findings, "confirmed|anomaly|inconclusive"))
              .containsAll(harmful);
        });
  }

  private boolean isOverdrawn(String scenario) {
    try (Jedis redis = new Jedis("127.0.0.1", redisPort)) {
      return redis.get(scenario + ":" + (nextId - 1)).equals("-1");
    }
  }

  @Test
  void hopThatDropsTheContextNeitherConfirmsNorClears() throws IOException {
    assertThat(List.of(countSales("dropped", 1), countSales("dropped-rewritten", 1)))
        .containsOnly(1L);
    awaitWhileRunning().until(() -> countSales("split", 2) == 2);

    awaitWhileRunning()
        .untilAsserted(
            () -> {
              JsonNode findings = saveFindings();
              assertThat(listScenarios(findings, "inconclusive"))
                  .containsOnly("dropped", "dropped-rewritten", "split");
              assertThat(findings.findValuesAsText("state")).containsOnly("inconclusive");
              assertThat(findings.findValuesAsText("reason"))
                  .allMatch(reason -> reason.contains("127.0.0.1:" + hopPort));
              assertThat(
                      runRaceproof("status", "--json", getApiOption())
                          .required("alerts")
                          .toString())
                  .contains("127.0.0.1:" + hopPort);
            });
  }

  private JsonNode saveFindings() throws IOException {
    JsonNode findings = listFindings();
    Files.writeString(directory.resolve("findings.json"), findings.toPrettyString());
    return findings;
  }

  /** Scenarios that share their code may share a report, so each of its keys counts. */
  private static List<String> listScenarios(JsonNode findings, String state) {
    return findings
        .valueStream()
        .filter(finding -> finding.required("state").asText().matches(state))
        .flatMap(finding -> finding.required("resources").valueStream())
        .map(key -> key.asText().split(":", 2)[0])
        .toList();
  }

  /** Stocks one unit of a new item, and returns how often concurrent checkouts sold it. */
  private long countSales(String scenario, int requestCount) {
    int id = nextId++;
    try (Jedis redis = new Jedis("127.0.0.1", redisPort)) {
      redis.set(scenario + ":" + id, "1");
    }
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + servicePort + "/" + scenario + "/" + id))
            .header("traceparent", "00-" + W3C_TRACE_ID + "-00f067aa0ba902b7-01")
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    String bodies =
        Stream.generate(() -> client.sendAsync(request, HttpResponse.BodyHandlers.ofString()))
            .limit(requestCount)
            .toList()
            .stream()
            .map(CompletableFuture::join)
            .map(HttpResponse::body)
            .collect(Collectors.joining(","));
    return Pattern.compile("sold").matcher(bodies).results().count();
  }

  @Override
  protected List<Object> listArguments() {
    return List.of("-cp", CLASS_PATH, HopShop.class.getName(), servicePort, redisPort, hopPort);
  }
}
