package io.raceproof.system.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.state.IncompleteFixScenarios;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.BundleFile;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;

/** A rerun does not clear a fix that fails only in code which the recorded pair does not reach. */
class IncompleteFixIT extends VerdictFixture {
  private final int redisPort = servicePort + 1;
  private final int gatewayPort = servicePort + 2;

  @Override
  protected List<Object> listArguments() {
    return List.of(
        "-cp",
        CLASS_PATH,
        IncompleteFixScenarios.class.getName(),
        redisPort,
        servicePort,
        gatewayPort);
  }

  @Test
  void clearsOnlyTheCompleteFixes() throws Exception {
    startStore("redis", redisPort);
    waitForPort(redisPort);
    try (Jedis redis = new Jedis("127.0.0.1", redisPort)) {
      for (int id : List.of(1, ENTITY_ID)) {
        redis.set("wallet:" + id, "1000");
        redis.set("invoice:" + id, "unpaid");
      }
    }
    HttpServer gateway = startGateway();
    try {
      startService(writeBuildConfiguration(""));
      assertThat(sendRequest("invoice", 1).join()).isEqualTo(204);
      sendRequests(List.of("wallet", "invoice"), 2);
      waitForVerdicts(List.of("wallet", "invoice"), List.of(), "refuted");
    } finally {
      gateway.stop(0);
    }
    Path wallet = exportBundle("wallet", List.of());
    Path invoice = exportBundle("invoice", List.of("scenarios"));
    stopCluster();

    Map<String, Integer> expected =
        Map.ofEntries(
            Map.entry("wait-then-refuse", 0),
            Map.entry("wait-then-proceed", 3),
            Map.entry("wait-without-lock", 3),
            Map.entry("swap-then-refuse", 0),
            Map.entry("swap-then-overwrite", 3),
            Map.entry("rollout-to-all", 0),
            Map.entry("rollout-except-first", 3),
            Map.entry("rollout-except-last", 3),
            Map.entry("monitor", 0),
            Map.entry("monitor-removed", 3),
            Map.entry("key", 0),
            Map.entry("key-with-digest", 3),
            Map.entry("key-with-slot", 3),
            Map.entry("key-with-sequence", 3));
    Map<String, Integer> actual = new HashMap<>();
    for (String build : expected.keySet()) {
      Path bundle = build.startsWith("key") ? invoice : wallet;
      actual.put(
          build, getExitStatus("replay", bundle, "--config=" + writeBuildConfiguration(build)));
    }
    assertThat(actual).as("log in %s", directory).isEqualTo(expected);
  }

  private HttpServer startGateway() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), gatewayPort), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            byte[] receipt =
                ("{\"id\":\"" + UUID.randomUUID() + "\"}").getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, receipt.length);
            exchange.getResponseBody().write(receipt);
          }
        });
    server.start();
    return server;
  }

  private Path writeBuildConfiguration(String build) throws IOException {
    Path file =
        writeConfiguration(
            "build-" + build,
            Map.of("env", Map.of("BUILD", build, "SLOT", "blue")),
            List.of("wallet:*"));
    ObjectNode configuration = (ObjectNode) Json.MAPPER.readTree(file.toFile());
    configuration
        .putArray("dependencies")
        .addObject()
        .put("match", "POST */charges")
        .put("kind", "effect")
        .put("repeatable", true);
    return Files.write(file, Json.encodeValue(configuration));
  }

  private Path exportBundle(String scenario, List<String> replicatedServices) throws IOException {
    String id =
        listReproduced().stream()
            .filter(finding -> finding.required("resources").path(0).asText().startsWith(scenario))
            .findFirst()
            .orElseThrow()
            .required("id")
            .asText();
    Path file = directory.resolve(scenario + ".bundle");
    assertThat(getExitStatus("export", id, "--output=" + file, getApiOption())).isZero();
    Bundle bundle = BundleFile.readBundle(file);
    return Files.write(
        file,
        BundleFile.encodeBundle(
            new Bundle(bundle.finding(), bundle.candidate(), bundle.proof(), replicatedServices)));
  }
}
