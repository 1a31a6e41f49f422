package io.raceproof.system.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.deployed.IssueOrderScenarios;
import com.sun.net.httpserver.HttpServer;
import io.raceproof.stores.api.StoreSet;
import io.raceproof.system.LocalServers;
import io.raceproof.system.sql.SqlFixture;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A harm that equals a serial order is not cleared if the code cannot expect that order. */
class IssueOrderIT extends VerdictFixture {
  private static final String SCHEMA =
      Stream.of(
              "unawaited",
              "unawaited_orders",
              "awaited",
              "awaited_orders",
              "generated",
              "chosen",
              "retried",
              "outbox",
              "relayed",
              "cursor")
          .map(
              name ->
                  "CREATE TABLE t_" + name + " (id BIGSERIAL PRIMARY KEY, status TEXT NOT NULL);")
          .collect(Collectors.joining("\n"));
  private static final String ROWS =
      """
      SELECT setval('t_generated_id_seq', 5000), setval('t_retried_id_seq', 5000);
      INSERT INTO t_cursor VALUES (1, '0');
      INSERT INTO t_unawaited VALUES (1000, 'open');
      INSERT INTO t_awaited VALUES (1000, 'open');
      """;

  /** By path: the gateway completes a future on a call, and replies when the test completes one. */
  private final Map<String, CompletableFuture<Void>> calls = new ConcurrentHashMap<>();

  private final Map<String, CompletableFuture<Void>> replies = new ConcurrentHashMap<>();
  private String url = "";

  @Override
  protected List<Object> listArguments() {
    return List.of("-cp", CLASS_PATH, IssueOrderScenarios.class.getName(), servicePort, url);
  }

  @Test
  void clearsNoUnawaitedWriteEarlyWebhookOrSkippedRow() throws Exception {
    Files.writeString(directory.resolve("shop.sql"), SCHEMA);
    HttpServer gateway = startGateway();
    try (StoreSet production =
        SqlFixture.createStores(Files.createDirectory(directory.resolve("servers")))) {
      url = LocalServers.startDatabase(production, "postgresql");
      try (Connection connection = DriverManager.getConnection(url, "root", "")) {
        connection.createStatement().execute(SCHEMA + ROWS);
        startService(
            writeConfiguration("cluster", Map.of("databases", Map.of("shop", "shop.sql"))));

        assertThat(sendRequest("unawaited", ENTITY_ID).join()).isEqualTo(204);
        obtainFuture(replies, "/payments/" + ENTITY_ID).complete(null);
        assertThat(sendRequest("awaited", ENTITY_ID).join()).isEqualTo(204);
        sendEarlyWebhook("generated", 5001, 204);
        sendEarlyWebhook("chosen", ENTITY_ID, 204);
        sendEarlyWebhook("retried", 5001, 409);
        overtakeInsert(connection);
      }

      awaitWhileRunning()
          .pollInterval(Duration.ofSeconds(1))
          .untilAsserted(
              () -> {
                Files.writeString(
                    directory.resolve("findings.json"), listFindings().toPrettyString());
                assertThat(listTables("pending")).as("pending in %s", directory).isEmpty();
                assertThat(listTables(REPRODUCED))
                    .as("reproduced in %s", directory)
                    .contains("t_unawaited", "t_generated", "t_outbox")
                    .doesNotContain("t_awaited", "t_retried");
                assertThat(listTables("inconclusive")).contains("t_chosen");
                assertThat(listTables("refuted")).contains("t_retried");
              });
    } finally {
      gateway.stop(0);
    }
  }

  private void sendEarlyWebhook(String scenario, int orderId, int expectedStatus) {
    CompletableFuture<Integer> order = sendRequest(scenario, ENTITY_ID);
    obtainFuture(replies, "/t_" + scenario + "/" + orderId).complete(null);
    String path = "/audit/t_" + scenario;
    awaitWhileRunning().until(obtainFuture(calls, path)::isDone);
    assertThat(sendRequest("t_" + scenario, orderId).join()).isEqualTo(expectedStatus);
    obtainFuture(replies, path).complete(null);
    assertThat(order.join()).isEqualTo(204);
  }

  /** Row 1 commits after the relay has moved its cursor to row 2. */
  private void overtakeInsert(Connection connection) {
    CompletableFuture<Integer> slow = sendRequest("outbox", 7001);
    awaitWhileRunning().until(obtainFuture(calls, "/t_outbox/1")::isDone);
    obtainFuture(replies, "/t_outbox/2").complete(null);
    assertThat(sendRequest("outbox", 7002).join()).isEqualTo(204);
    awaitWhileRunning().until(() -> hasPassedRows(connection));
    obtainFuture(replies, "/t_outbox/1").complete(null);
    assertThat(slow.join()).isEqualTo(204);
  }

  private static boolean hasPassedRows(Connection connection) throws SQLException {
    return connection
        .createStatement()
        .executeQuery("SELECT 1 FROM t_cursor WHERE status = '2'")
        .next();
  }

  private List<String> listTables(String state) throws IOException {
    return listFindings()
        .valueStream()
        .filter(finding -> finding.required("state").asText().matches(state))
        .flatMap(finding -> finding.required("resources").valueStream())
        .map(key -> key.asText().split(":", 2)[0])
        .toList();
  }

  private HttpServer startGateway() throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), servicePort + 1), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String path = exchange.getRequestURI().getPath();
            obtainFuture(calls, path).complete(null);
            obtainFuture(replies, path).join();
            exchange.sendResponseHeaders(200, -1);
          }
        });
    server.setExecutor(task -> new Thread(task).start());
    server.start();
    return server;
  }

  private static CompletableFuture<Void> obtainFuture(
      Map<String, CompletableFuture<Void>> futures, String path) {
    return futures.computeIfAbsent(path, unused -> new CompletableFuture<>());
  }
}
