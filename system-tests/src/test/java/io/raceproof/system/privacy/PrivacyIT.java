package io.raceproof.system.privacy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.example.privacy.MemberService;
import com.example.privacy.Sample;
import com.example.privacy.SecretWriter;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import io.raceproof.checker.ProofChecker;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.finding.BundleFile;
import io.raceproof.protocol.json.Json;
import io.raceproof.stores.api.StoreSet;
import io.raceproof.system.LocalServers;
import io.raceproof.system.LogSegments;
import io.raceproof.system.ServiceFixture;
import io.raceproof.system.sql.SqlFixture;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;

/**
 * Generated personal data passes through a cluster, which proves its races and keeps none of it.
 */
class PrivacyIT extends ServiceFixture {
  private static final List<String> KEY_PREFIXES =
      List.of("wallet", "referral", "credit", "accounts", "points", "quota", "basket", "benefit");

  private static final String VALID_QUERY = "plan=PREMIUM&source=0&contact=0";
  private static final String SESSION_ID = "b7Kq2Zx9Lm4Vt8Rw1Ys6Nd3F";
  private static final String NATIONAL_ID = "536-90-4417";

  private static final String CATALOG_KEY = "cat6Wm3Zp9Jd2Fy8Ru4N";
  private static final String CATALOG_CREDENTIAL = "cred5Xk7Gq1Bv9Ty3Lw";

  private final DocumentGenerator generator = new DocumentGenerator(Long.getLong("test.seed", 1));
  private final HttpClient client = HttpClient.newHttpClient();
  private final List<byte[]> webhookBodies = new CopyOnWriteArrayList<>();

  /** Every form in which a report was listed, also before its proof was minimized. */
  private final Set<JsonNode> listedReports = new HashSet<>();

  private final int redisPort = servicePort + 1;
  private final SoftAssertions softly = new SoftAssertions();
  private final Set<Event> loggedEvents = new HashSet<>();
  private String databaseUrl = "";

  @Test
  void confirmsEveryRaceAndStoresNoPersonalData() throws Exception {
    Files.writeString(directory.resolve("schema.sql"), MemberService.SCHEMA + ";");
    HttpServer webhook = startWebhook();
    try (StoreSet production = SqlFixture.createStores(directory)) {
      databaseUrl = LocalServers.startDatabase(production, "postgresql");
      startStore("redis", redisPort);
      Path configuration =
          writeConfiguration(
              "cluster",
              Map.of(
                  "databases",
                  Map.of("shop", "schema.sql"),
                  "env",
                  Map.of(SecretWriter.KEY_VARIABLE, CATALOG_KEY),
                  "credentials",
                  Map.of("x-debug-token", CATALOG_CREDENTIAL)));
      ObjectNode settings = (ObjectNode) Json.MAPPER.readTree(configuration.toFile());
      settings
          .putObject("webhook")
          .put("url", "http://127.0.0.1:" + webhook.getAddress().getPort());
      startService(Files.writeString(configuration, settings.toString()));
      for (int memberCount = 0; memberCount < 6; memberCount++) {
        sendMemberTraffic();
        readLogs();
      }
      sendSamples();
      readLogs();

      awaitWhileRunning().pollInterval(Duration.ofSeconds(2)).untilAsserted(this::checkFindings);
      List<String> ids =
          listReports().stream()
              // The first report, whose bundle is inspected, needs a generated document.
              .sorted(
                  Comparator.comparing(
                      report -> !report.at("/resources/0").asText().startsWith("wallet")))
              .map(report -> report.required("id").asText())
              .toList();
      awaitWhileRunning().until(() -> webhookBodies.size() >= ids.size());
      checkExports(ids);
      checkStoredFiles();
      softly.assertAll();
      checkDeletion(ids.get(0));
      assertThat(
              runRaceproof(
                  "replay", directory.resolve("bundles"), "--config=" + configuration, "--json"))
          .hasSameSizeAs(ids)
          .allSatisfy(
              rerun -> assertThat(rerun.required("result").asText()).isEqualTo("reproduced"));
    } finally {
      webhook.stop(0);
    }
  }

  @Override
  protected List<Object> listArguments() {
    return List.of(
        "-cp", CLASS_PATH, MemberService.class.getName(), servicePort, redisPort, databaseUrl);
  }

  private HttpServer startWebhook() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          webhookBodies.add(exchange.getRequestBody().readAllBytes());
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    server.start();
    return server;
  }

  private void sendMemberTraffic() throws IOException {
    String address = generator.createEmailAddress();
    String query =
        Map.of(
                "plan", "PREMIUM",
                "member", address,
                "contact", generator.createPhoneNumber(),
                "pin", generator.createPin(),
                "source", generator.createCardNumber(),
                "to", generator.createIban(),
                "remark", generator.createFreeText())
            .entrySet()
            .stream()
            .map(field -> field.getKey() + "=" + URLEncoder.encode(field.getValue(), UTF_8))
            .sorted()
            .collect(Collectors.joining("&", "?", ""));
    sendRequests("enroll" + query, 1);
    for (String path :
        List.of(
            "wallet/" + URLEncoder.encode(address, UTF_8),
            "invites/" + generator.createToken(),
            "credit",
            "deposit",
            "reward")) {
      sendRequests(path + query, 2);
    }
  }

  private void sendRequests(String uri, int concurrentCount) throws IOException {
    List<HttpRequest> requests = new ArrayList<>();
    while (requests.size() < concurrentCount) {
      requests.add(
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + servicePort + "/" + uri))
              .header("Authorization", "Bearer " + generator.createToken())
              .header("X-On-Behalf-Of", generator.createEmailAddress())
              .header("X-Comment", generator.createFreeText())
              .POST(HttpRequest.BodyPublishers.ofByteArray(generator.createDocument(3)))
              .build());
    }
    sendConcurrently(requests);
  }

  /** Sends each sample alone, and then races that carry all headers and read all documents. */
  private void sendSamples() throws Exception {
    List<Sample> samples = Sample.readSamples();
    List<String> headers =
        new ArrayList<>(
            List.of("Cookie", "SID=" + SESSION_ID, "X-Debug-Token", generator.createToken()));
    try (Jedis redis = new Jedis("127.0.0.1", redisPort);
        Connection connection = DriverManager.getConnection(databaseUrl, "root", "");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "INSERT INTO people VALUES (1, '', '', 0), (3, 'Aliaspw2744', 'Cholmondeley', 0)");
      for (int index = 0; index < samples.size(); index++) {
        Sample sample = samples.get(index);
        HttpRequest.Builder request = createRequest("echo");
        if (sample.isDocument()) {
          redis.hset(
              "documents".getBytes(UTF_8), ("d" + index).getBytes(UTF_8), sample.encodeDocument());
          request.POST(HttpRequest.BodyPublishers.ofByteArray(sample.encodeDocument()));
        } else if (sample.channel().equals("header")) {
          String[] header = sample.text().split(" ", 2);
          headers.addAll(List.of(header));
          request.headers(header);
        } else {
          request =
              createRequest(
                  sample.channel().equals("uri") ? "echo" + sample.text() : "sample/" + index);
        }
        sendConcurrently(List.of(request.build()));
      }
    }
    for (String uri : List.of("quota", "basket", "benefit?applicant.ssn=" + NATIONAL_ID)) {
      HttpRequest request =
          createRequest(uri)
              .headers(headers.toArray(String[]::new))
              .POST(HttpRequest.BodyPublishers.noBody())
              .build();
      for (int round = 0; round < 3; round++) {
        sendConcurrently(List.of(request, request));
      }
    }
  }

  private HttpRequest.Builder createRequest(String uri) {
    return HttpRequest.newBuilder(
        URI.create(
            "http://127.0.0.1:"
                + servicePort
                + "/"
                + uri
                + (uri.contains("?") ? "&" : "?")
                + VALID_QUERY));
  }

  private void sendConcurrently(List<HttpRequest> requests) {
    var responses =
        requests.stream()
            .map(request -> client.sendAsync(request, HttpResponse.BodyHandlers.discarding()))
            .toList();
    assertThat(responses)
        .as("%s", requests)
        .map(response -> response.join().statusCode())
        .containsOnly(200);
  }

  private static List<String> listSampleValues(String expectation) throws IOException {
    return Sample.readSamples().stream()
        .filter(sample -> sample.expectation().equals(expectation))
        .map(Sample::value)
        .toList();
  }

  private void checkHiddenSamples(String location, DecodedText decoded) throws IOException {
    softly.assertThat(decoded.findValues(listSampleValues("hide"))).as(location).isEmpty();
    softly.assertThat(decoded.findValues(SecretWriter.COMPUTED_SECRETS)).as(location).isEmpty();
    softly
        .assertThat(decoded.findValues(List.of(CATALOG_KEY, CATALOG_CREDENTIAL)))
        .as(location)
        .isEmpty();
    softly
        .assertThat(
            decoded.findValues(List.of(SESSION_ID, NATIONAL_ID, NATIONAL_ID.replace("-", ""))))
        .as(location)
        .isEmpty();
  }

  private List<JsonNode> listReports() throws IOException {
    return runRaceproof("findings", "--json", getApiOption()).valueStream().toList();
  }

  /** The collectors delete a batch after 105 s, which is sooner than a slow run ends. */
  private void readLogs() throws IOException {
    loggedEvents.addAll(LogSegments.readEvents(directory.resolve("cluster")));
  }

  private void checkFindings() throws IOException {
    readLogs();
    JsonNode findings = listFindings();
    findings
        .valueStream()
        .filter(finding -> finding.required("state").asText().equals("confirmed"))
        .forEach(listedReports::add);
    assertThat(findings)
        .as("%s", findings)
        .filteredOn(finding -> finding.required("state").asText().equals("confirmed"))
        .map(finding -> finding.at("/resources/0").asText().replaceFirst(":.*", ""))
        .hasSameElementsAs(KEY_PREFIXES);
  }

  private void checkExports(List<String> ids) throws Exception {
    DecodedText exported = new DecodedText();
    webhookBodies.forEach(exported::addContent);
    listedReports.forEach(report -> exported.addContent(report.toString().getBytes(UTF_8)));
    for (String id : ids) {
      Path bundle = directory.resolve("bundles/" + id + ".bundle");
      assertThat(getExitStatus("export", id, "--output=" + bundle, getApiOption())).isZero();
      assertOwnerOnly(bundle);
      assertThat(ProofChecker.findRejection(BundleFile.decodeBundle(Files.readAllBytes(bundle))))
          .isEmpty();
      exported.addContent(Files.readAllBytes(bundle));
      for (String format : List.of("json", "text", "markdown", "html")) {
        exported.addContent(sendApiRequest("GET", "findings/" + id + "?format=" + format).body());
      }
    }
    String inspected =
        runRaceproof("inspect", directory.resolve("bundles/" + ids.get(0) + ".bundle")).toString();

    checkHiddenSamples("exports", exported);
    softly
        .assertThat(exported.findValues(listSampleValues("minimize")))
        .as("minimized exports")
        .isEmpty();
    assertThat(exported.findValues(generator.measures)).isNotEmpty();
    assertThat(exported.findValues(generator.secrets)).isEmpty();
    assertThat(exported.findValues(generator.freeTexts)).isEmpty();
    assertThat(directory.resolve("raceproof.log")).content().contains(": PREMIUM");
    assertThat(inspected)
        .contains(
            new DecodedText()
                .addContent(
                    Files.readAllBytes(directory.resolve("bundles/" + ids.get(0) + ".bundle")))
                .findValues(generator.measures));
  }

  private void checkStoredFiles() throws IOException {
    DecodedText stored =
        new DecodedText().addContent(Files.readAllBytes(directory.resolve("service.log")));
    stored.addContent(Json.encodeValue(loggedEvents));
    addFiles(directory.resolve("cluster").toFile(), stored);

    checkHiddenSamples("stored files", stored);
    softly
        .assertThat(stored.findValues(listSampleValues("keep")))
        .containsAll(listSampleValues("keep"));
    assertThat(stored.findValues(generator.measures)).isEqualTo(generator.measures);
    assertThat(stored.findValues(generator.secrets)).isEmpty();
  }

  private static void addFiles(File parent, DecodedText stored) throws IOException {
    for (File file : Objects.requireNonNullElse(parent.listFiles(), new File[0])) {
      addFiles(file, stored);
      try {
        // A class archive holds no recorded data, and is large.
        if (file.isFile() && !file.getPath().contains("archive")) {
          assertOwnerOnly(file.toPath());
          byte[] content = Files.readAllBytes(file.toPath());
          stored.addContent(
              LogSegments.isSegment(file)
                  ? Json.encodeValue(LogSegments.decodeEvents(content))
                  : content);
        }
      } catch (NoSuchFileException deleted) {
        // The cluster is still running.
      }
    }
  }

  private void checkDeletion(String id) throws Exception {
    assertThat(getExitStatus("delete", id, getApiOption())).isZero();

    assertThat(listFindings().findValuesAsText("id")).isNotEmpty().doesNotContain(id);
    assertThat(sendApiRequest("GET", "findings/" + id + "/bundle").statusCode()).isEqualTo(404);
    assertThat(sendApiRequest("DELETE", "findings/" + id).statusCode()).isEqualTo(404);
  }

  private HttpResponse<byte[]> sendApiRequest(String method, String path) throws Exception {
    URI uri = URI.create(getApiOption().replace("--api=", "") + "/api/v1/" + path);
    return client.send(
        HttpRequest.newBuilder(uri).method(method, HttpRequest.BodyPublishers.noBody()).build(),
        HttpResponse.BodyHandlers.ofByteArray());
  }

  private static void assertOwnerOnly(Path file) throws IOException {
    assertThat(Files.getPosixFilePermissions(file))
        .as("%s", file)
        .allMatch(permission -> permission.name().startsWith("OWNER"));
  }
}
