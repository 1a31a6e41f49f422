package io.raceproof.system.privacy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.example.privacy.MemberService;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.json.Json;
import io.raceproof.stores.api.StoreSet;
import io.raceproof.system.LocalServers;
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
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Generated personal data passes through a cluster, which proves its races and keeps none of it.
 */
class PrivacyIT extends ServiceFixture {
  private static final List<String> KEY_PREFIXES =
      List.of("wallet", "referral", "credit", "accounts", "points");

  /** The layout of a log record's header. */
  private static final int LENGTH_OFFSET = 8;

  private static final int BATCH_OFFSET = 20;

  private final DocumentGenerator generator = new DocumentGenerator(Long.getLong("test.seed", 1));
  private final HttpClient client = HttpClient.newHttpClient();
  private final List<byte[]> webhookBodies = new CopyOnWriteArrayList<>();
  private final int redisPort = servicePort + 1;
  private String databaseUrl = "";

  @Test
  void confirmsEveryRaceAndStoresNoPersonalData() throws Exception {
    Files.writeString(directory.resolve("schema.sql"), MemberService.SCHEMA + ";");
    HttpServer webhook = startWebhook();
    try (StoreSet production = SqlFixture.createStores(directory)) {
      databaseUrl = LocalServers.startDatabase(production, "postgresql");
      startProcess(
          "redis", "redis-server", "--bind", "127.0.0.1", "--port", redisPort, "--save", "");
      Path configuration =
          writeConfiguration("cluster", Map.of("databases", Map.of("shop", "schema.sql")));
      ObjectNode settings = (ObjectNode) Json.MAPPER.readTree(configuration.toFile());
      settings
          .putObject("webhook")
          .put("url", "http://127.0.0.1:" + webhook.getAddress().getPort());
      startService(Files.writeString(configuration, settings.toString()));
      for (int memberCount = 0; memberCount < 6; memberCount++) {
        sendMemberTraffic();
      }

      awaitWhileRunning().pollInterval(Duration.ofSeconds(2)).untilAsserted(this::checkFindings);
      List<String> ids =
          listReports().stream().map(report -> report.required("id").asText()).toList();
      awaitWhileRunning().until(() -> webhookBodies.size() >= ids.size());
      checkExports(ids);
      checkStoredFiles();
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
    List<CompletableFuture<HttpResponse<Void>>> responses = new ArrayList<>();
    while (responses.size() < concurrentCount) {
      responses.add(
          client.sendAsync(
              HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + servicePort + "/" + uri))
                  .header("Authorization", "Bearer " + generator.createToken())
                  .header("X-On-Behalf-Of", generator.createEmailAddress())
                  .header("X-Comment", generator.createFreeText())
                  .POST(HttpRequest.BodyPublishers.ofByteArray(generator.createDocument(3)))
                  .build(),
              HttpResponse.BodyHandlers.discarding()));
    }
    assertThat(responses).map(response -> response.join().statusCode()).containsOnly(200);
  }

  private List<JsonNode> listReports() throws IOException {
    return runRaceproof("findings", "--json", getApiOption()).valueStream().toList();
  }

  private void checkFindings() throws IOException {
    JsonNode findings = listFindings();
    assertThat(findings)
        .as("%s", findings)
        .filteredOn(finding -> finding.required("state").asText().equals("confirmed"))
        .map(finding -> finding.at("/resources/0").asText().replaceFirst(":.*", ""))
        .hasSameElementsAs(KEY_PREFIXES);
  }

  private void checkExports(List<String> ids) throws Exception {
    DecodedText exported = new DecodedText();
    webhookBodies.forEach(exported::addContent);
    for (String id : ids) {
      Path bundle = directory.resolve("bundles/" + id + ".bundle");
      assertThat(getExitStatus("export", id, "--output=" + bundle, getApiOption())).isZero();
      assertOwnerOnly(bundle);
      exported.addContent(Files.readAllBytes(bundle));
      for (String format : List.of("json", "text", "markdown", "html")) {
        exported.addContent(sendApiRequest("GET", "findings/" + id + "?format=" + format).body());
      }
    }
    String inspected =
        runRaceproof("inspect", directory.resolve("bundles/" + ids.get(0) + ".bundle")).toString();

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
    addFiles(directory.resolve("cluster").toFile(), stored);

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
          stored.addContent(file.getName().endsWith(".segment") ? decodeSegment(content) : content);
        }
      } catch (NoSuchFileException deleted) {
        // The cluster is still running.
      }
    }
  }

  private static byte[] decodeSegment(byte[] segment) {
    List<Event> events = new ArrayList<>();
    for (int start = 0; start + BATCH_OFFSET < segment.length; ) {
      int end = start + BATCH_OFFSET + ByteBuffer.wrap(segment).getInt(start + LENGTH_OFFSET);
      if (end <= segment.length) {
        events.addAll(
            Batch.decode(Bytes.wrap(Arrays.copyOfRange(segment, start + BATCH_OFFSET, end)))
                .decodeEvents());
      }
      start = end;
    }
    return Json.encodeValue(events);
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
