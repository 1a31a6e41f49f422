package io.raceproof.system.library;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.reactive.UndertowShop;
import com.example.reactive.WebFluxShop;
import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.faulttest.cluster.Commands;
import io.raceproof.protocol.json.Json;
import io.raceproof.system.ServiceFixture;
import io.raceproof.testsupport.SpringProjects;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;

/**
 * The bugs and correct twins of every reactive stack, in one cluster. The system property {@code
 * test.reactive.scenarios} is a regular expression that selects them, such as {@code .*}.
 */
class ReactiveReplayIT extends ServiceFixture {
  private static final String DEFAULT_SCENARIOS =
      "flux-(lost|detached|compared|mutex|queued)|gateway-oversell|kotlin-(parallel|mutex)|undertow-(lost|monitor)";
  private static final List<String> BUGS =
      selectScenarios(
          "flux-lost",
          "flux-oversell",
          "flux-detached",
          "flux-wrong-lock",
          "gateway-lost",
          "gateway-oversell",
          "kotlin-lost",
          "kotlin-oversell",
          "kotlin-parallel",
          "undertow-lost",
          "undertow-oversell");
  private static final List<String> TWINS =
      selectScenarios(
          "flux-locked",
          "flux-locked-sale",
          "flux-compared",
          "flux-mutex",
          "flux-queued",
          "gateway-locked",
          "gateway-locked-sale",
          "gateway-compared",
          "gateway-mutex",
          "gateway-queued",
          "kotlin-mutex",
          "kotlin-semaphore",
          "kotlin-locked",
          "kotlin-locked-sale",
          "kotlin-claimed",
          "undertow-monitor",
          "undertow-serial",
          "undertow-semaphore",
          "undertow-claimed",
          "undertow-claimed-sale");

  private final int redisPort = servicePort + 1;
  private final int ledgerPort = servicePort + 2;
  private final int kotlinPort = servicePort + 3;
  private final int undertowPort = servicePort + 4;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private int nextId = 1000;

  @Override
  protected List<Object> listArguments() {
    return listFluxArguments("front");
  }

  @Test
  void provesEveryBugAndReportsNoTwin() throws Exception {
    startStore("redis", redisPort);
    waitForPort(redisPort);
    startServices(
        Map.of(
            "front",
            listArguments(),
            "ledger",
            listFluxArguments("ledger"),
            "kotlin",
            listKotlinArguments(),
            "undertow",
            List.of(
                "-cp",
                CLASS_PATH,
                UndertowShop.class.getName(),
                redisPort,
                undertowPort,
                ledgerPort)));
    waitForPort(servicePort);
    waitForPort(ledgerPort);
    waitForPort(kotlinPort);
    waitForPort(undertowPort);

    awaitWhileRunning()
        .pollInterval(Duration.ofSeconds(1))
        .untilAsserted(
            () -> {
              JsonNode findings = listFindings();
              Files.writeString(directory.resolve("findings.json"), findings.toPrettyString());
              List<String> undecided = new ArrayList<>(BUGS);
              undecided.addAll(TWINS);
              undecided.removeAll(listScenarios(findings, "confirmed|pending"));
              undecided.removeIf(
                  name ->
                      TWINS.contains(name) && listScenarios(findings, "refuted").contains(name));
              sendRequestPairs(undecided);
              assertThat(undecided).as("undecided in %s", directory).isEmpty();
              assertThat(listScenarios(findings, "pending")).isEmpty();
            });

    JsonNode findings = listFindings();
    assertThat(listScenarios(findings, REPRODUCED))
        .as("reproduced in %s", directory)
        .hasSameElementsAs(BUGS);
    assertThat(
            findings
                .valueStream()
                .filter(finding -> finding.required("state").asText().equals("confirmed"))
                .map(
                    finding ->
                        Map.entry(
                            getScenario(finding), finding.at("/assessment/proofs/0").asText())))
        .hasSameElementsAs(
            BUGS.stream()
                .map(bug -> Map.entry(bug, bug.endsWith("-oversell") ? "oversell" : "lost_write"))
                .toList());
    assertThat(directory.resolve("service.log")).content().doesNotContain("raceproof-agent:");
  }

  private void startServices(Map<String, List<Object>> argumentsByService) throws IOException {
    Map<String, Object> catalog = new HashMap<>();
    argumentsByService.forEach(
        (name, arguments) ->
            catalog.put(name, Map.of("command", Commands.buildProcess(JAVA, arguments).command())));
    Path configuration = directory.resolve("cluster.json");
    Json.MAPPER.writeValue(configuration.toFile(), Map.of("services", catalog));
    startCluster(configuration);
    for (Map.Entry<String, List<Object>> service : argumentsByService.entrySet()) {
      startInstrumented(service.getKey(), service.getValue());
    }
  }

  private List<Object> listFluxArguments(String role) {
    return List.of(
        "-cp", CLASS_PATH, WebFluxShop.class.getName(), role, redisPort, servicePort, ledgerPort);
  }

  private List<Object> listKotlinArguments() throws IOException, InterruptedException {
    List<Object> arguments =
        new ArrayList<>(SpringProjects.buildProject("spring-kotlin", kotlinPort));
    Collections.addAll(
        arguments,
        "--spring.data.redis.host=127.0.0.1",
        "--spring.data.redis.port=" + redisPort,
        "--upstream.port=" + servicePort,
        "--ledger.port=" + ledgerPort);
    return arguments;
  }

  private String getBaseUrl(String scenario) {
    return "http://127.0.0.1:"
        + switch (scenario.substring(0, scenario.indexOf('-'))) {
          case "gateway" -> kotlinPort + "/upstream/";
          case "kotlin" -> kotlinPort + "/scenarios/";
          case "undertow" -> undertowPort + "/";
          default -> servicePort + "/";
        };
  }

  private void sendRequestPairs(List<String> scenarios) {
    int id = nextId++;
    List<CompletableFuture<HttpResponse<Void>>> responses = new ArrayList<>();
    try (Jedis redis = new Jedis("127.0.0.1", redisPort)) {
      for (String scenario : scenarios) {
        redis.set(scenario + ":" + id, "1");
        HttpRequest request =
            HttpRequest.newBuilder(URI.create(getBaseUrl(scenario) + scenario + "/" + id))
                .POST(HttpRequest.BodyPublishers.noBody())
                .build();
        responses.add(client.sendAsync(request, HttpResponse.BodyHandlers.discarding()));
        responses.add(client.sendAsync(request, HttpResponse.BodyHandlers.discarding()));
      }
    }
    assertThat(responses).map(response -> response.join().statusCode()).isSubsetOf(204, 409);
  }

  private static List<String> selectScenarios(String... names) {
    String pattern = System.getProperty("test.reactive.scenarios", DEFAULT_SCENARIOS);
    return Stream.of(names).filter(name -> name.matches(pattern)).toList();
  }

  private static Set<String> listScenarios(JsonNode findings, String states) {
    return findings
        .valueStream()
        .filter(finding -> finding.required("state").asText().matches(states))
        .flatMap(finding -> finding.required("resources").valueStream())
        .map(key -> key.asText().split(":", 2)[0])
        .collect(Collectors.toSet());
  }

  private static String getScenario(JsonNode finding) {
    return finding.required("resources").get(0).asText().split(":", 2)[0];
  }
}
