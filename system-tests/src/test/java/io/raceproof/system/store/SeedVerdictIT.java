package io.raceproof.system.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.deployed.SeedScenarios;
import io.raceproof.stores.api.StoreSet;
import io.raceproof.system.LocalServers;
import io.raceproof.system.sql.SqlFixture;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;

/** Verdicts that need a seed which existed, and production's constraints. */
class SeedVerdictIT extends VerdictFixture {
  private static final String POSTGRESQL_SCHEMA =
      """
      CREATE TABLE t_average (id BIGINT PRIMARY KEY, balance BIGINT NOT NULL);
      CREATE TABLE t_average_fixed (LIKE t_average INCLUDING ALL);
      CREATE TABLE t_copy (LIKE t_average INCLUDING ALL, label TEXT);
      CREATE TABLE t_decision (LIKE t_average INCLUDING ALL);
      CREATE TABLE t_seat (id BIGINT PRIMARY KEY, free_count INT NOT NULL);
      CREATE TABLE t_seat_fixed (LIKE t_seat INCLUDING ALL);
      CREATE TABLE bookings (id SERIAL PRIMARY KEY, code TEXT, status TEXT);
      CREATE TABLE ratings (id SERIAL PRIMARY KEY, product_id BIGINT, stars BIGINT);
      CREATE TABLE profiles (id BIGINT PRIMARY KEY, address TEXT, level INT NOT NULL);
      CREATE TABLE t_unindexed (customer_id BIGINT, amount DECIMAL(9, 2), id SERIAL PRIMARY KEY);
      CREATE TABLE t_late (LIKE t_unindexed INCLUDING ALL);
      CREATE TABLE t_partition (LIKE t_unindexed INCLUDING DEFAULTS) PARTITION BY LIST (amount);
      CREATE TABLE only_partition PARTITION OF t_partition DEFAULT;
      """;
  private static final String POSTGRESQL_ROWS =
      """
      INSERT INTO t_average VALUES (1000, 0);
      INSERT INTO t_average_fixed TABLE t_average;
      INSERT INTO t_copy TABLE t_average;
      INSERT INTO t_decision TABLE t_average;
      INSERT INTO t_seat VALUES (1000, 1);
      INSERT INTO t_seat_fixed TABLE t_seat;
      INSERT INTO ratings (product_id, stars) VALUES (1000, 5), (1000, 4), (1000, 4);
      INSERT INTO profiles VALUES (1000, 'Mill Lane', 3);
      CREATE UNIQUE INDEX ON only_partition (customer_id)
      """;
  private static final String MARIADB_SCHEMA =
      """
      CREATE TABLE t_collation (id SERIAL PRIMARY KEY, name VARCHAR(9), bonus DECIMAL(9, 2));
      CREATE TABLE t_collation_fixed (id SERIAL PRIMARY KEY, name VARCHAR(9) UNIQUE, bonus DECIMAL(9, 2));
      CREATE TABLE t_rollback (id BIGINT PRIMARY KEY, balance BIGINT,
        changed_at TIMESTAMP DEFAULT now() ON UPDATE now()) ENGINE = MyISAM;
      CREATE TABLE t_rollback_fixed LIKE t_rollback;
      """;
  private static final String MARIADB_ROWS =
      "INSERT INTO t_rollback VALUES (1000, 0, now()); INSERT INTO t_rollback_fixed SELECT * FROM t_rollback";

  private String postgresqlUrl = "";
  private String mariadbUrl = "";

  @Test
  void decidesOnlyWhatTheRecordingSupports() throws Exception {
    Path noScripts = Files.createDirectory(directory.resolve("servers"));
    startStore("redis", servicePort + 1);
    waitForPort(servicePort + 1);
    try (StoreSet postgresql = SqlFixture.createStores(noScripts);
        StoreSet mariadb = SqlFixture.createStores(noScripts);
        Jedis redis = new Jedis("127.0.0.1", servicePort + 1)) {
      postgresqlUrl = LocalServers.startDatabase(postgresql, "postgresql");
      executeScript(postgresqlUrl, POSTGRESQL_SCHEMA + POSTGRESQL_ROWS);
      String serverUrl = LocalServers.startDatabase(mariadb, "mariadb");
      executeScript(serverUrl, "CREATE DATABASE users; USE users;" + MARIADB_SCHEMA + MARIADB_ROWS);
      mariadbUrl = serverUrl.replace("/shop", "/users");
      for (String key : List.of("mutex:1000", "mutex-fixed:1000")) {
        redis.set(key, "4250");
        redis.rpush(key + ":token", "free");
      }
      Files.writeString(directory.resolve("shop.sql"), POSTGRESQL_SCHEMA);
      Files.writeString(directory.resolve("users.sql"), MARIADB_SCHEMA);
      startService(
          writeConfiguration(
              "cluster", Map.of("databases", Map.of("shop", "shop.sql", "users", "users.sql"))));

      // Loads the SQL parser and the constraints.
      assertThat(sendRequest("unindexed", 1).join()).isEqualTo(204);
      executeScript(postgresqlUrl, "CREATE UNIQUE INDEX ON t_late (customer_id)");
      sendRequests(List.of("seat"), 2);
      sendRequests(List.of("mutex", "mutex-fixed"), 2);
      sendRequests(List.of("seat-fixed"), 2);
      assertThat(sendPairs("late", "partition", "unindexed")).containsOnly(204, 409);
      assertThat(sendPairs("copy", "decision")).containsOnly(204);
      sendRequests(List.of("average", "average-fixed", "rollback", "rollback-fixed"), 2);
      assertThat(sendPairs("collation", "collation-fixed"))
          .containsExactlyInAnyOrder(204, 204, 204, 409);

      List<String> bugs =
          List.of("seat", "mutex", "average", "rollback", "collation", "copy", "unindexed");
      waitForVerdicts(bugs, listFixedTwins(bugs.subList(0, 5)), "refuted");
      waitForVerdicts(bugs, List.of("decision", "late", "partition"), "inconclusive");
      assertThat(listFindings().toString())
          .contains(
              "does not show column level",
              "t_late has UNIQUE (customer_id)",
              "UNIQUE (customer_id) on every partition");
    }
  }

  @Override
  protected List<Object> listArguments() {
    return List.of(
        "-cp",
        CLASS_PATH,
        SeedScenarios.class.getName(),
        servicePort,
        servicePort + 1,
        postgresqlUrl,
        mariadbUrl);
  }

  private List<Integer> sendPairs(String... scenarios) {
    return Stream.of(scenarios)
        .flatMap(scenario -> Stream.of(sendRequest(scenario, 1000), sendRequest(scenario, 1001)))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }

  private static void executeScript(String url, String script) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url, "root", "")) {
      connection.createStatement().execute(script);
    }
  }
}
