package io.raceproof.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.StartupCalls;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.BundleFile;
import io.raceproof.protocol.finding.Explanation;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.io.PrivateFiles;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.witness.ReaderExamples;
import io.raceproof.server.local.StartupCallFiles;
import io.raceproof.server.testing.SampleReports;
import io.raceproof.server.testing.StubServer;
import io.raceproof.server.testing.TestNode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.yaml.snakeyaml.Yaml;

class ApiServerTest {
  private final HttpClient client = HttpClient.newHttpClient();
  @TempDir Path directory;
  private TestNode node;

  @BeforeEach
  void startNode() throws IOException {
    node = new TestNode(directory, null);
    node.seeder.awaitFormatUpgrade();
    node.seeder.addReport("stock:7");
    node.seeder.addVerdict("cart:1", new Verdict.Refuted("harmless"));
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  @Test
  void findingsAndBundlesSurviveARestart() throws Exception {
    JsonNode before = getJson("/api/v1/findings?state=all");
    node.close();
    node = new TestNode(directory, null);

    assertThat(getJson("/api/v1/findings?state=ALL")).hasSize(2).isEqualTo(before);
    JsonNode reports = getJson("/api/v1/findings");
    assertThat(reports).hasSize(1);
    assertThat(reports.get(0).get("harm").asText()).isEqualTo("lost_update");
    assertThat(reports.get(0).get("owners").toString()).isEqualTo("[\"team-checkout\"]");
    byte[] bundle =
        client
            .send(
                node.createRequest(
                        "/api/v1/findings/" + reports.get(0).get("id").asText() + "/bundle")
                    .build(),
                HttpResponse.BodyHandlers.ofByteArray())
            .body();
    assertThat(BundleFile.decodeBundle(bundle).proof())
        .isEqualTo(SampleReports.createProof("stock:7").markRedacted());
    assertThat(BundleFile.decodeBundle(bundle).candidate())
        .isEqualTo(SampleReports.createCandidate(1, "stock:7"));
  }

  @Test
  void onlyTheBundleHoldsReaderExamples() throws Exception {
    Proof proof =
        SampleReports.createProof("wallet:1")
            .withFetchedEvidence(
                List.of(),
                List.of(
                    new ReaderExamples(
                        List.of(), SampleReports.createCandidate(1, "wallet:1").traces())));
    node.seeder.addVerdict("wallet:1", new Verdict.Reproduced(proof));
    String id = getJson("/api/v1/findings?text=wallet").get(0).get("id").asText();

    assertThat(
            getJson("/api/v1/findings/" + id).get("proof").propertyStream().map(Map.Entry::getKey))
        .contains("explanation", "schedule")
        .doesNotContain("certificate", "reader_examples");
    assertThat(node.seeder.store.getFinding(id).proof().readerExamples()).isEmpty();
    assertThat(node.seeder.store.getBundle(id).proof()).isEqualTo(proof.markRedacted());
  }

  @Test
  void bundleOmitsStartupCallsAndTheirFileRestoresThem() throws Exception {
    List<Trace> traces = SampleReports.createCandidate(1, "wallet:1").traces();
    ReaderExamples reader = new ReaderExamples(List.of(), traces);
    List<Resource> startupKeys = List.of(StartupCalls.getResource("checkout"));
    Proof proof =
        SampleReports.createProof("wallet:1")
            .withFetchedEvidence(
                List.of(), List.of(reader, new ReaderExamples(startupKeys, traces)));
    node.seeder.addVerdict("wallet:1", new Verdict.Reproduced(proof));
    String path =
        "/api/v1/findings/" + getJson("/api/v1/findings?text=wallet").get(0).get("id").asText();

    Bundle bundle =
        BundleFile.decodeBundle(
            client
                .send(
                    node.createRequest(path + "/bundle").build(),
                    HttpResponse.BodyHandlers.ofByteArray())
                .body());
    assertThat(bundle.proof().readerExamples())
        .containsExactly(reader, new ReaderExamples(startupKeys, List.of()));
    StartupCallFiles files = new StartupCallFiles(directory);
    assertThat(StartupCallFiles.lacksCalls(files.restoreCalls(bundle))).isTrue();

    Files.writeString(
        files.getFile(bundle), sendRequest(node.createRequest(path + "/startup-calls")).body());
    assertThat(files.restoreCalls(bundle).proof()).isEqualTo(proof.markRedacted());
  }

  @Test
  void repeatedDeletionSucceedsOnlyWithTheSameRequestId() throws Exception {
    String path = "/api/v1/findings/" + getJson("/api/v1/findings").get(0).get("id").asText();
    String deletion = path + "?request_id=first";
    assertThat(sendRequest(node.createRequest(deletion).DELETE()).statusCode()).isEqualTo(204);
    node.close();
    node = new TestNode(directory, null);
    node.seeder.listUnannouncedFindings();

    assertThat(sendRequest(node.createRequest(deletion).DELETE()).statusCode()).isEqualTo(204);
    assertError(node.createRequest(path + "?request_id=second").DELETE(), 404, "no finding");
    assertError(node.createRequest(path + "0?request_id=first").DELETE(), 404, "no finding");
    assertError(node.createRequest(path).DELETE(), 404, "no finding");
  }

  @Test
  void deletionAnswersOnceNoEarlierWitnessCanRepresentANewOccurrence() throws Exception {
    String path = "/api/v1/findings/" + getJson("/api/v1/findings").get(0).get("id").asText();
    long startNanos = System.nanoTime();

    assertThat(sendRequest(node.createRequest(path).DELETE()).statusCode()).isEqualTo(204);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(2));
  }

  @Test
  void leaderRedactsForANodeWithoutTheCatalog() throws Exception {
    String secret = "Wp3Yc8Fg5Jt2Nd7Qx4Vb";
    Files.writeString(
        node.configurationFile,
        "services: {checkout: {command: [java], env: {CALLBACK_SECRET: " + secret + "}}}");
    sendRequest(createPost("/api/v1/configuration/reload", ""));
    Explanation explanation = new Explanation("sent ?k=" + secret, List.of(), "lock it");
    node.seeder.addVerdict(
        "wallet:1",
        new Verdict.Reproduced(SampleReports.createProof("wallet:1", Severity.HIGH, explanation)));
    String id = getJson("/api/v1/findings?text=wallet").get(0).get("id").asText();

    for (Object reply :
        List.of(node.seeder.store.getBundle(id), node.seeder.store.getFinding(id))) {
      assertThat(Json.encodeValue(reply))
          .asString(UTF_8)
          .contains("sent ?k=")
          .doesNotContain(secret);
    }
  }

  @Test
  void badRequestsGetAStatusAndACause() throws Exception {
    assertError(node.createRequest("/api/v1/findings?state=done"), 400, "unknown state 'done'");
    assertError(node.createRequest("/api/v1/findings?limit=-1"), 400, "must not be negative");
    assertError(node.createRequest("/api/v1/findings/rp-0"), 404, "no finding has the id rp-0");
    assertError(
        node.createRequest(
            "/api/v1/findings/"
                + getJson("/api/v1/findings?state=refuted").get(0).get("id").asText()
                + "/bundle"),
        400,
        "is refuted, so it has no bundle");
    assertError(createPost("/api/v1/emitters/retire", "{}"), 400, "field id is missing");
    assertError(createPost("/internal/control/leaseJob", "[]"), 400, "2 arguments");
    assertError(
        createPost("/api/v1/configuration/reload", "").header("Origin", "http://shop.example"),
        403,
        "web page");
  }

  @Test
  void openApiDocumentMatchesTheRoutesAndFields() throws Exception {
    JsonNode document =
        Json.MAPPER.valueToTree(
            new Yaml().load(sendRequest(node.createRequest("/openapi.yaml")).body()));
    for (Map.Entry<String, JsonNode> path : document.get("paths").properties()) {
      for (String method : List.of("get", "post", "put", "delete")) {
        if (path.getValue().has(method)) {
          HttpResponse<String> response =
              sendRequest(
                  node.createRequest(path.getKey().replace("{id}", "x"))
                      .method(
                          method.toUpperCase(Locale.ROOT), HttpRequest.BodyPublishers.noBody()));
          assertThat(response.statusCode()).as(path.getKey()).isNotEqualTo(500);
          assertThat(response.body()).as(path.getKey()).doesNotContain("Endpoint");
        }
      }
    }
    assertError(node.createRequest("/api/v1/unknown"), 404, "Endpoint");
    Map<String, JsonNode> examples =
        Map.of(
            "Finding",
            getJson("/api/v1/findings").get(0),
            "Status",
            getJson("/api/v1/status"),
            "EventCounts",
            getJson("/api/v1/status").get("events"));
    examples.forEach(
        (schema, example) ->
            assertThat(
                    document
                        .at("/components/schemas/" + schema + "/properties")
                        .propertyStream()
                        .map(Map.Entry::getKey))
                .containsExactlyElementsOf(
                    example.propertyStream().map(Map.Entry::getKey).toList()));
  }

  @Test
  void metricsDescribeTheCluster() throws Exception {
    await()
        .atMost(TestNode.TIMEOUT)
        .until(() -> sendRequest(node.createRequest("/readyz")).statusCode() == 200);

    assertThat(sendRequest(node.createRequest("/metrics")).body())
        .contains(
            "raceproof_findings{state=\"confirmed\"} 1.0",
            "raceproof_replays_total 2.0",
            "raceproof_node_up{node=\"node\"} 1.0");
  }

  @Test
  void changedConfigurationAppliesAndAnInvalidOneDoesNot() throws Exception {
    PrivateFiles.writeFile(
        node.configurationFile, "suppressions: [{keys: 'stock:*', reason: known}]".getBytes(UTF_8));
    await().atMost(TestNode.TIMEOUT).until(() -> getJson("/api/v1/findings").isEmpty());

    PrivateFiles.writeFile(node.configurationFile, "supressions: []".getBytes(UTF_8));

    assertError(
        createPost("/api/v1/configuration/reload", ""),
        400,
        "raceproof.yaml:1: unknown key 'supressions'");
    assertThat(getJson("/api/v1/findings?state=suppressed")).hasSize(1);
    assertThat(sendRequest(node.createRequest("/metrics")).body())
        .contains("raceproof_configuration_valid 0.0");
  }

  @Test
  void webhookIsSignedAndRetriedUntilAccepted() throws Exception {
    record Delivery(String timestamp, String signature, String body) {}
    List<Delivery> deliveries = new CopyOnWriteArrayList<>();
    try (StubServer receiver =
        new StubServer(
            exchange -> {
              deliveries.add(
                  new Delivery(
                      exchange.getRequestHeaders().getFirst("Raceproof-Timestamp"),
                      exchange.getRequestHeaders().getFirst("Raceproof-Signature"),
                      new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
              exchange.sendResponseHeaders(deliveries.size() == 1 ? 500 : 200, -1);
            })) {
      node.seeder.addReport("<!channel>");
      Files.writeString(
          node.configurationFile,
          "suppressions: [{keys: 'stock:*', reason: known}]\nwebhook: {secret: key, url: '"
              + receiver.url
              + "/hook'}");
      await().atMost(TestNode.TIMEOUT).until(() -> node.seeder.listUnannouncedFindings().isEmpty());
    }

    assertThat(deliveries).hasSize(2);
    Delivery accepted = deliveries.get(1);
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec("key".getBytes(UTF_8), "HmacSHA256"));
    assertThat(accepted.signature())
        .isEqualTo(
            "sha256="
                + HexFormat.of()
                    .formatHex(
                        mac.doFinal(
                            (accepted.timestamp() + "." + accepted.body()).getBytes(UTF_8))));
    assertThat(Json.MAPPER.readTree(accepted.body()).get("text").asText())
        .startsWith("Race confirmed: &lt;!channel&gt; ended")
        .contains(node.url + "/findings/rp-");
  }

  @Test
  void postAfterASuppressionHasANewDeliveryId() throws Exception {
    List<String> deliveryIds = new CopyOnWriteArrayList<>();
    try (StubServer receiver =
        new StubServer(
            exchange -> {
              deliveryIds.add(exchange.getRequestHeaders().getFirst("Raceproof-Delivery"));
              exchange.sendResponseHeaders(deliveryIds.size() == 2 ? 500 : 200, -1);
            })) {
      for (String suppressions : List.of("[]", "[{keys: 'stock:*', reason: known}]", "[]")) {
        PrivateFiles.writeFile(
            node.configurationFile,
            ("suppressions: " + suppressions + "\nwebhook: {url: '" + receiver.url + "'}")
                .getBytes(UTF_8));
        sendRequest(createPost("/api/v1/configuration/reload", ""));
        await()
            .atMost(TestNode.TIMEOUT)
            .until(() -> node.seeder.listUnannouncedFindings().isEmpty());
      }
    }

    assertThat(deliveryIds).hasSize(3);
    assertThat(deliveryIds.get(2)).isEqualTo(deliveryIds.get(1)).isNotEqualTo(deliveryIds.get(0));
  }

  private void assertError(HttpRequest.Builder request, int status, String message)
      throws Exception {
    HttpResponse<String> response = sendRequest(request);
    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(Json.MAPPER.readTree(response.body()).get("error").asText()).contains(message);
  }

  private HttpRequest.Builder createPost(String path, String body) {
    return node.createRequest(path).POST(HttpRequest.BodyPublishers.ofString(body));
  }

  private JsonNode getJson(String path) throws Exception {
    return Json.MAPPER.readTree(sendRequest(node.createRequest(path)).body());
  }

  private HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
