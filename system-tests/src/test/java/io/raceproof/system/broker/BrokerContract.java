package io.raceproof.system.broker;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.MessageSenders;
import io.raceproof.protocol.finding.BundleFile;
import io.raceproof.system.LogSegments;
import io.raceproof.system.ServiceFixture;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A service with bugs and correct twins on a real broker, from the agent to the verdicts. The
 * system property {@code test.client.jar} selects another version of the client library.
 */
abstract class BrokerContract extends ServiceFixture {
  private static final String CARD_NUMBER = "4111111111111111";
  private static final String CREDENTIAL = "opensesame";

  final int brokerPort = servicePort + 2;
  private final int redisPort = servicePort + 1;
  private final Class<?> service;
  private final List<String> bugs;
  private final List<String> twins;

  BrokerContract(Class<?> service, List<String> bugs, List<String> twins) {
    this.service = service;
    this.bugs = bugs;
    this.twins = twins;
  }

  @Test
  void reproducesEveryBugAndNoTwin() throws Exception {
    startBroker();
    startStore("redis", redisPort);
    startService(writeConfiguration("cluster", Map.of()));
    sendTraffic();
    checkStoredEvents();
    checkCarriedContexts();

    awaitWhileRunning()
        .pollInterval(Duration.ofSeconds(2))
        .untilAsserted(
            () -> {
              JsonNode findings = listFindings();
              assertThat(listScenarios(findings, "pending")).as("%s", findings).isEmpty();
              assertThat(listScenarios(findings, REPRODUCED))
                  .as("%s", findings)
                  .hasSameElementsAs(bugs);
              assertThat(listScenarios(findings, "refuted")).as("%s", findings).containsAll(twins);
            });
    assertThat(directory.resolve("service.log")).content().doesNotContain("raceproof-agent:");
    checkBundle("spread:");
  }

  /** The agent replaces the card number and the credential, and keeps their names. */
  private void checkStoredEvents() {
    awaitWhileRunning()
        .pollInterval(Duration.ofSeconds(1))
        .untilAsserted(
            () ->
                assertThat(joinRequests(LogSegments.readEvents(directory.resolve("cluster"))))
                    .containsPattern("170 card=\\d{16}")
                    .contains("Authorization")
                    .doesNotContain(CARD_NUMBER, CREDENTIAL));
  }

  /** A message's baggage names its publish, and is no part of the recorded message. */
  private void checkCarriedContexts() {
    awaitWhileRunning()
        .pollInterval(Duration.ofSeconds(1))
        .untilAsserted(
            () -> {
              List<Event> events = LogSegments.readEvents(directory.resolve("cluster"));
              assertThat(
                      events.stream().flatMap(event -> MessageSenders.findSender(event).stream()))
                  .containsAnyElementsOf(
                      events.stream()
                          .filter(event -> event.kind() == EventKind.COMMAND)
                          .map(Event::getId)
                          .toList());
              assertThat(joinRequests(events)).doesNotContain("raceproof=");
            });
  }

  private static String joinRequests(List<Event> events) {
    return events.stream()
        .map(event -> event.operation().request().toUtf8() + event.operation().seedHints().toUtf8())
        .collect(Collectors.joining());
  }

  private void checkBundle(String keyPrefix) throws IOException {
    String api = getApiOption();
    String id =
        listReproduced().stream()
            .filter(finding -> finding.required("resources").path(0).asText().startsWith(keyPrefix))
            .findFirst()
            .orElseThrow()
            .required("id")
            .asText();
    Path bundle = directory.resolve("report.bundle");
    assertThat(getExitStatus("export", id, "--output", bundle, api)).isZero();
    String recorded =
        joinRequests(
            BundleFile.readBundle(bundle).candidate().traces().stream()
                .flatMap(trace -> trace.events().stream())
                .toList());
    // Minimization may replace the name "card" by a token of equal length.
    assertThat(recorded)
        .containsPattern("[a-z]{4}=\\d{16}")
        .contains("Authorization")
        .doesNotContain(CARD_NUMBER, CREDENTIAL);
    assertThat(
            getExitStatus("replay", bundle, "--config", writeConfiguration("raceproof", Map.of())))
        .isEqualTo(1);
    assertThat(
            getExitStatus(
                "replay",
                bundle,
                "--config",
                writeConfiguration("fixed", Map.of("env", Map.of("FIXED", "1")))))
        .isZero();
  }

  /** Starts a broker on {@link #brokerPort}. It may also use the next two ports. */
  abstract void startBroker() throws IOException;

  @Override
  protected void waitForDependencies() {
    waitForPort(brokerPort);
  }

  @Override
  protected List<Object> listArguments() {
    String classPath =
        System.getProperty("test.client.jar", CLASS_PATH) + File.pathSeparator + CLASS_PATH;
    return List.of("-cp", classPath, service.getName(), brokerPort, redisPort, servicePort);
  }

  private void sendTraffic() throws IOException, InterruptedException {
    HttpClient client = HttpClient.newHttpClient();
    for (int id = 1000; id < 1025; id++) {
      for (String scenario : Stream.concat(bugs.stream(), twins.stream()).toList()) {
        URI uri = URI.create("http://127.0.0.1:" + servicePort + "/" + scenario + "/" + id);
        HttpRequest request =
            HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.noBody()).build();
        assertThat(client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
            .isEqualTo(204);
      }
      // Spreads the witnesses over several windows.
      Thread.sleep(200);
    }
  }

  private static List<String> listScenarios(JsonNode findings, String state) {
    return findings
        .valueStream()
        .filter(finding -> finding.required("state").asText().matches(state))
        .map(finding -> finding.required("resources").path(0).asText().split(":", 2)[0])
        .distinct()
        .toList();
  }
}
