package io.raceproof.system.store;

import static io.raceproof.stores.sql.server.ServerProcess.findProgram;

import com.example.deployed.SqlTopologies;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A primary, its replica and a pooler are one store for a user without special privileges. */
class SqlTopologyIT extends VerdictFixture {
  private final List<String> bugs = new ArrayList<>();
  private final List<String> scenarioArguments = new ArrayList<>();

  @Test
  void confirmsEveryBugAndNoTwin() throws Exception {
    addScenario("standby", formatUrl("postgresql", 2, "shop"), formatUrl("postgresql", 1, "shop"));
    addScenario("mirror", formatUrl("mariadb", 5, "shop"), formatUrl("mariadb", 4, "shop"));
    if (findProgram("pgbouncer").isPresent()) {
      addScenario(
          "pooler", formatUrl("postgresql", 3, "shop_alias"), formatUrl("postgresql", 1, "shop"));
      startStore(
          "pgbouncer",
          servicePort + 3,
          directory.resolve("pooler"),
          "shop_alias = host=127.0.0.1 user=app dbname=shop port=" + (servicePort + 1));
    }
    List<String> tables =
        Stream.concat(bugs.stream(), bugs.stream().map(bug -> bug + "_fixed")).toList();
    List<String> statements = new ArrayList<>();
    tables.forEach(
        table ->
            statements.add("CREATE TABLE " + table + " (id BIGINT PRIMARY KEY, balance BIGINT);"));
    Files.write(directory.resolve("schema.sql"), statements);
    tables.forEach(
        table -> statements.add("INSERT INTO " + table + " VALUES (" + ENTITY_ID + ", 4250)"));
    statements.add("CREATE USER app");
    tables.forEach(table -> statements.add("GRANT SELECT, UPDATE ON " + table + " TO app"));
    startPostgresql(statements);
    startMariadb(statements);
    startService(writeConfiguration("cluster", Map.of("databases", Map.of("shop", "schema.sql"))));

    // A statement's first execution may precede its parsing.
    sendRequests(bugs, 1);
    sendRequests(listFixedTwins(bugs), 1);
    sendRequests(bugs, 2);
    sendRequests(listFixedTwins(bugs), 2);
    waitForVerdicts(bugs, listFixedTwins(bugs), "refuted");
  }

  @Override
  protected List<Object> listArguments() {
    return Stream.<Object>concat(
            Stream.of("-cp", CLASS_PATH, SqlTopologies.class.getName(), servicePort),
            scenarioArguments.stream())
        .toList();
  }

  private void addScenario(String name, String readUrl, String writeUrl) {
    bugs.add(name);
    scenarioArguments.addAll(List.of(name, readUrl + "&user=app", writeUrl + "&user=app"));
  }

  private String formatUrl(String product, int portOffset, String database) {
    return "jdbc:%s://127.0.0.1:%d/%s?sslMode=disable"
        .formatted(product, servicePort + portOffset, database);
  }

  private void startPostgresql(List<String> statements) throws IOException, SQLException {
    startStore("postgresql", servicePort + 1, directory.resolve("primary"), "root");
    executeStatements(formatUrl("postgresql", 1, "postgres"), List.of("CREATE DATABASE shop"));
    executeStatements(formatUrl("postgresql", 1, "shop"), statements);
    startStore(
        "postgresql-standby",
        servicePort + 2,
        directory.resolve("standby"),
        "root",
        servicePort + 1);
    executeStatements(formatUrl("postgresql", 2, "shop"), List.of());
  }

  private void startMariadb(List<String> statements) throws IOException, SQLException {
    for (int portOffset : List.of(4, 5)) {
      startStore(
          "mariadb",
          servicePort + portOffset,
          directory.resolve("data" + portOffset),
          "--server-id=" + portOffset,
          portOffset == 4 ? "--log-bin" : "--read-only");
    }
    executeStatements(
        formatUrl("mariadb", 4, ""), List.of("CREATE DATABASE shop CHARACTER SET utf8mb4"));
    executeStatements(formatUrl("mariadb", 4, "shop"), statements);
    executeStatements(
        formatUrl("mariadb", 5, ""),
        List.of(
            "CHANGE MASTER TO master_host = '127.0.0.1', master_user = 'root', master_port = "
                + (servicePort + 4),
            "START SLAVE",
            "SELECT master_gtid_wait('0-4-" + (statements.size() + 1) + "', 60)"));
  }

  private void executeStatements(String url, List<String> statements) throws SQLException {
    try (Connection connection =
            awaitWhileRunning()
                .ignoreExceptions()
                .until(() -> DriverManager.getConnection(url, "root", ""), Objects::nonNull);
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }
}
