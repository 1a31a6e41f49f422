package io.raceproof.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.testing.StubServer;
import io.raceproof.server.testing.TestNode;
import io.raceproof.testsupport.KnownBug;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DecisionRoutesTest {
  private final HttpClient client = HttpClient.newHttpClient();
  @TempDir private Path directory;
  private TestNode node;
  private Finding anomaly;

  @BeforeEach
  void startNode() throws IOException {
    node = new TestNode(directory, null);
    anomaly = node.seeder.addAnomaly("seats:1", "overdrawn");
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  @Test
  void textListsReportsAndThenAnomaliesAndAlwaysCountsThem() throws Exception {
    node.seeder.addReport("stock:7");

    assertThat(getText("/api/v1/findings?format=text"))
        .containsSubsequence(
            "confirmed",
            "stock:7",
            "not reports",
            anomaly.id(),
            "Is that intended?",
            "1 anomaly waits")
        .doesNotContainIgnoringCase("bug");
    assertThat(getText("/api/v1/findings?format=text&state=refuted"))
        .contains("1 anomaly waits")
        .doesNotContain(anomaly.id());
    assertThat(getText("/api/v1/findings")).doesNotContain(anomaly.id());
    assertThat(getText("/api/v1/findings?state=anomaly&owner=team-checkout"))
        .contains(anomaly.id());
    assertThat(getText("/api/v1/findings?state=anomaly&owner=team")).isEqualTo("[]");
    assertThat(getText("/metrics")).contains("raceproof_findings{state=\"anomaly\"} 1");
  }

  @Test
  void anomalyAsksItsQuestionAndClaimsNoHarm() throws Exception {
    String text = getText("/api/v1/findings/" + anomaly.id() + "?format=text");

    assertThat(text)
        .containsSubsequence(
            "Interleaved",
            "A then B",
            "Is that intended?",
            "decide " + anomaly.outcomeId(),
            "Schedule",
            "export");
    assertThat(text.lines().filter(line -> !line.contains(" decide ")))
        .noneMatch(line -> line.matches("(?i).*\\b(bug|harm|harmful|severity|correct)\\b.*"));
  }

  @Test
  void decisionSurvivesARestart() throws Exception {
    assertThat(
            putDecision("{\"decision\": \"Acceptable\", \"reason\": \"a soft limit\"}")
                .statusCode())
        .isEqualTo(204);
    node.close();
    node = new TestNode(directory, null);

    assertThat(getState()).isEqualTo(FindingState.BENIGN);
    assertThat(getText("/api/v1/decisions")).contains("a soft limit");
  }

  @Test
  void exportedDecisionAppliesFromTheConfiguration() throws Exception {
    putDecision("{\"decision\": \"bug\"}");
    String exported = getText("/api/v1/decisions?format=text");
    putDecision("{\"decision\": \"undecided\"}");
    assertThat(getState()).isEqualTo(FindingState.ANOMALY);

    Files.writeString(node.configurationFile, exported);
    await().atMost(TestNode.TIMEOUT).until(() -> getState() == FindingState.CONFIRMED);
  }

  @Test
  void webhookPostsAnAnomalyOnlyAfterItsOwnerRejectsIt() throws Exception {
    List<String> postedIds = new CopyOnWriteArrayList<>();
    try (StubServer receiver =
        new StubServer(
            exchange -> {
              postedIds.add(
                  Json.MAPPER
                      .readTree(exchange.getRequestBody())
                      .at("/finding/resources/0")
                      .asText());
              exchange.sendResponseHeaders(204, -1);
            })) {
      Files.writeString(node.configurationFile, "webhook: {url: '" + receiver.url + "'}");
      node.seeder.addReport("stock:7");
      await().atMost(TestNode.TIMEOUT).until(() -> node.seeder.listUnannouncedFindings().isEmpty());
      assertThat(postedIds).containsExactly("stock:7");

      putDecision("{\"decision\": \"bug\"}");
      await().atMost(TestNode.TIMEOUT).until(() -> node.seeder.listUnannouncedFindings().isEmpty());
      assertThat(postedIds).containsExactly("stock:7", "seats:1");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"{}|decision is missing", "{\"decision\": \"yes\"}|acceptable", "bug|malformed"})
  void badBodyIsRefused(String body, String expectedError) throws Exception {
    HttpResponse<String> response = putDecision(body);

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains(expectedError);
    assertThat(getState()).isEqualTo(FindingState.ANOMALY);
  }

  @ParameterizedTest
  @CsvSource({
    "same-origin, OWN, 303, BENIGN",
    ", OWN, 303, BENIGN",
    "cross-site, http://other.test, 403, ANOMALY",
    "same-site, OWN, 403, ANOMALY",
    ", http://127.0.0.1:1, 403, ANOMALY",
    ", null, 403, ANOMALY",
    ", , 403, ANOMALY"
  })
  void onlyTheNodesOwnPageSubmitsTheForm(
      String site, String origin, int expectedStatus, FindingState expectedState) throws Exception {
    HttpRequest.Builder request =
        node.createRequest("/findings/" + anomaly.id() + "/decisions/" + anomaly.outcomeId())
            .header("Content-Type", "application/x-www-form-urlencoded")
            .POST(HttpRequest.BodyPublishers.ofString("decision=acceptable"));
    if (site != null) {
      request.header("Sec-Fetch-Site", site);
    }
    if (origin != null) {
      request.header("Origin", origin.replace("OWN", node.url));
    }

    assertThat(sendRequest(request).statusCode()).isEqualTo(expectedStatus);
    assertThat(getState()).isEqualTo(expectedState);
  }

  private FindingState getState() throws IOException {
    return node.seeder.store.getFinding(anomaly.id()).finding().state();
  }

  private HttpResponse<String> putDecision(String body) throws Exception {
    return sendRequest(
        node.createRequest("/api/v1/decisions/" + anomaly.outcomeId())
            .PUT(HttpRequest.BodyPublishers.ofString(body)));
  }

  private String getText(String path) throws Exception {
    HttpResponse<String> response = sendRequest(node.createRequest(path));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response.body();
  }

  private HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  @Test
  void delayedCopyOfACommandDoesNotReplaceALaterDecision() throws Exception {
    String first = fetchCommandPath();
    assertThat(putDecision(first, "acceptable")).isEqualTo(204);
    assertThat(putDecision(first, "acceptable")).isEqualTo(204);
    assertThat(putDecision(fetchCommandPath(), "bug")).isEqualTo(204);
    node.close();
    node = new TestNode(directory, null);

    assertThat(putDecision(first, "acceptable")).isEqualTo(409);
    assertThat(getState()).isEqualTo(FindingState.CONFIRMED);
  }

  @Test
  void outdatedPageDoesNotReplaceADecision() throws Exception {
    Matcher form =
        Pattern.compile("action=\"([^\"]*/decisions/[^\"]*)\"")
            .matcher(getText("/findings/" + anomaly.id()));
    assertThat(form.find()).isTrue();
    putDecision("{\"decision\": \"bug\"}");

    HttpResponse<String> response =
        sendRequest(
            node.createRequest(form.group(1))
                .header("Content-Type", "application/x-www-form-urlencoded")
                .header("Origin", node.url)
                .POST(HttpRequest.BodyPublishers.ofString("decision=acceptable")));

    assertThat(getState()).isEqualTo(FindingState.CONFIRMED);
    assertThat(response.statusCode()).isEqualTo(409);
    assertThat(response.body()).contains("The decision has changed");
  }

  @Test
  @KnownBug("command-without-revision")
  void delayedCopyWithoutARevisionDoesNotReplaceALaterDecision() throws Exception {
    String path = "/api/v1/decisions/" + anomaly.outcomeId();
    putDecision(path, "acceptable");
    putDecision(fetchCommandPath(), "bug");

    putDecision(path, "acceptable");

    assertThat(getState()).isEqualTo(FindingState.CONFIRMED);
  }

  private String fetchCommandPath() throws Exception {
    return "/api/v1/decisions/%s?revision=%s"
        .formatted(
            anomaly.outcomeId(), Json.MAPPER.readTree(getText("/api/v1/revision")).get("revision"));
  }

  private int putDecision(String path, String decision) throws Exception {
    return sendRequest(
            node.createRequest(path)
                .PUT(HttpRequest.BodyPublishers.ofString("{\"decision\": \"" + decision + "\"}")))
        .statusCode();
  }
}
