package io.raceproof.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.example.deployed.DeployedShop;
import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.raceproof.faulttest.cluster.Commands;
import io.raceproof.protocol.clock.CausalContext;
import io.raceproof.protocol.finding.BundleFile;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Services behind a registry and a gateway, in a catalog without ports, as {@code run} writes it.
 */
class DeploymentIT extends ServiceFixture {
  private static final String INTERNAL_SETTING = "wholesale margin";

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final int redisPort = servicePort + 1;
  private final int ledgerPort = servicePort + 2;
  private final int textsPort = servicePort + 3;
  private final int infrastructurePort = servicePort + 4;

  private HttpServer infrastructure;

  @AfterEach
  void stopInfrastructure() {
    infrastructure.stop(0);
  }

  @Test
  void provesRacesThatOccurredBeforeTheirDeclarationOrReader() throws Exception {
    infrastructure = DeployedShop.startServer(infrastructurePort, this::serveInfrastructure);
    Path configuration = writeCatalog(List.of());
    startStore("redis", redisPort);

    startService(configuration);
    startInstrumented("ledger", listArguments("ledger", ledgerPort, redisPort));
    startInstrumented("texts", listArguments("texts", textsPort, 0));
    List.of(redisPort, ledgerPort, textsPort).forEach(this::waitForPort);
    List.of("safe/1", "charge/2", "refund/3", "earn/4711").forEach(this::sendTwice);

    waitForFindings(
        findings ->
            assertThat(findings.findValuesAsText("state"))
                .as("%s", findings)
                .contains("inconclusive")
                .doesNotContain("pending"));
    assertThat(runDoctor(configuration).toString()).contains("\"ok\":true");
    writeCatalog(List.of(Map.of("match", "POST */cards/*", "kind", "effect")));
    waitForFindings(
        findings -> {
          assertThat(findings.findValuesAsText("state"))
              .as("%s", findings)
              .containsOnly("confirmed", "refuted");
          assertThat(describeVariants())
              .containsExactlyInAnyOrder(
                  "north-order:2 high", "north-order:3 high", "north-points:4711 low");
        });
    client.send(
        createRequest("POST", servicePort, "payout/4711").build(),
        HttpResponse.BodyHandlers.discarding());
    waitForFindings(
        findings ->
            assertThat(describeVariants())
                .as("%s", findings)
                .hasSize(3)
                .contains("north-points:4711 high"));

    for (JsonNode variant : listVariants()) {
      String id = variant.required("id").asText();
      assertThat(getExitStatus("retry", id, getApiOption())).isZero();
      assertThat(
              getExitStatus(
                  "export",
                  id,
                  "--output=" + directory.resolve("bundles/" + id + ".bundle"),
                  getApiOption()))
          .isZero();
      assertThat(
              BundleFile.readBundle(directory.resolve("bundles/" + id + ".bundle"))
                  .proof()
                  .readerExamples()
                  .stream()
                  .flatMap(answer -> answer.traces().stream())
                  .flatMap(trace -> trace.events().stream()))
          .noneMatch(event -> event.operation().response().toUtf8().contains(INTERNAL_SETTING));
    }
    stopProcesses();
    assertThat(
            runRaceproof(
                "replay", directory.resolve("bundles"), "--json", "--config=" + configuration))
        .map(rerun -> rerun.required("result").asText())
        .containsExactly("reproduced", "reproduced", "reproduced");
  }

  @Override
  protected List<Object> listArguments() {
    return listArguments("checkout", servicePort, infrastructurePort);
  }

  /** The cluster is up, and has not recorded the service's start. */
  @Override
  protected void waitForDependencies() {
    assertThat(assertDoesNotThrow(() -> runDoctor(directory.resolve("catalog.json"))).toString())
        .contains(
            "\"ok\":false", "without a reply to GET localhost:" + infrastructurePort + "/services");
  }

  private static List<Object> listArguments(String name, int port, int dependencyPort) {
    return List.of("-cp", CLASS_PATH, DeployedShop.class.getName(), name, port, dependencyPort);
  }

  private Path writeCatalog(List<Map<String, String>> dependencies) throws IOException {
    Map<String, Object> services = new TreeMap<>();
    Map.of(
            "scenarios",
            listArguments(),
            "ledger",
            listArguments("ledger", ledgerPort, redisPort),
            "texts",
            listArguments("texts", textsPort, 0))
        .forEach(
            (name, arguments) ->
                services.put(
                    name, Map.of("command", Commands.buildProcess(JAVA, arguments).command())));
    return Files.write(
        directory.resolve("catalog.json"),
        Json.encodeValue(Map.of("services", services, "dependencies", dependencies)));
  }

  /** The registry, the gateway and the card processor, none of which has an agent. */
  private String serveInfrastructure(HttpExchange exchange, List<String> segments)
      throws Exception {
    return switch (segments.get(0)) {
      case "services" ->
          String.join(
              "\n",
              formatUrl(infrastructurePort, "ledger"),
              formatUrl(textsPort, "texts"),
              formatUrl(infrastructurePort, "cards"),
              INTERNAL_SETTING);
      case "ledger" -> {
        String context = CausalContext.HEADER_NAME;
        HttpResponse<String> response =
            client.send(
                createRequest(
                        exchange.getRequestMethod(),
                        ledgerPort,
                        String.join("/", segments.subList(1, segments.size())))
                    .headers(
                        "X-Tenant",
                        "north",
                        context,
                        exchange.getRequestHeaders().getFirst(context))
                    .build(),
                HttpResponse.BodyHandlers.ofString());
        exchange.getResponseHeaders().put(context, response.headers().allValues(context));
        yield response.body();
      }
      default -> "approved";
    };
  }

  private void sendTwice(String path) {
    HttpRequest request = createRequest("POST", servicePort, path).build();
    assertThat(
            Stream.generate(() -> client.sendAsync(request, HttpResponse.BodyHandlers.discarding()))
                .limit(2)
                .toList())
        .allMatch(response -> response.join().statusCode() == 200);
  }

  private static HttpRequest.Builder createRequest(String method, int port, String path) {
    return HttpRequest.newBuilder(URI.create(formatUrl(port, path)))
        .method(method, HttpRequest.BodyPublishers.noBody());
  }

  private static String formatUrl(int port, String path) {
    return "http://127.0.0.1:" + port + "/" + path;
  }

  private JsonNode runDoctor(Path configuration) throws IOException {
    return runRaceproof(
        "doctor", "--service=scenarios", "--json", "--config=" + configuration, getApiOption());
  }

  private void waitForFindings(ThrowingConsumer<JsonNode> assertion) {
    awaitWhileRunning()
        .pollInterval(Duration.ofSeconds(1))
        .untilAsserted(() -> assertion.accept(listFindings()));
  }

  private List<String> describeVariants() throws IOException {
    return listVariants().stream()
        .map(
            variant ->
                variant.at("/resources/0").asText() + " " + variant.required("severity").asText())
        .toList();
  }

  private List<JsonNode> listVariants() throws IOException {
    List<JsonNode> variants = new ArrayList<>();
    for (JsonNode report : runRaceproof("findings", "--json", getApiOption())) {
      JsonNode listed =
          runRaceproof("show", report.required("id").asText(), "--format=json", getApiOption())
              .required("variants");
      variants.addAll(listed.isEmpty() ? List.of(report) : listed.valueStream().toList());
    }
    return variants;
  }
}
