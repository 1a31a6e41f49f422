package com.woodvale.harness;

import com.woodvale.plan.Flow;
import com.woodvale.plan.FlowGenerator;
import com.woodvale.plan.Topology;
import com.woodvale.platform.Component;
import com.woodvale.scenario.SqlScenarios;
import com.woodvale.sql.SqlEngine;
import com.woodvale.util.Address;
import com.woodvale.util.Threads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Starts the fleet's database server on loopback, and creates its tables. */
final class DatabaseServer {
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(2);
  // Each script gets the port as $1. A relative data directory keeps socket paths short.
  private static final String POSTGRESQL_SCRIPT =
      """
      rm -rf sql && initdb -D sql --auth=trust --username=root --encoding=UTF8 --no-locale --no-sync &&
      exec postgres -D sql -h 127.0.0.1 -p "$1" -k '' -F -N 500 --shared_buffers=32MB
      """;
  // A starting MariaDB server deletes every temporary table in its tmpdir, including other
  // servers'.
  private static final String MARIADB_SCRIPT =
      """
      export TMPDIR="$PWD/sql-tmp" && mkdir -p "$TMPDIR" &&
      rm -rf sql && mariadb-install-db --no-defaults --datadir="$PWD/sql" --skip-test-db \\
        --skip-name-resolve --auth-root-authentication-method=normal &&
      exec mariadbd %s
      """;
  private static final String MYSQL_SCRIPT =
      """
      export TMPDIR="$PWD/sql-tmp" && mkdir -p "$TMPDIR" &&
      rm -rf sql && mysqld --no-defaults --datadir="$PWD/sql" --initialize-insecure &&
      exec mysqld %s --mysqlx=OFF
      """;
  private static final String MYSQL_OPTIONS =
      "--no-defaults --datadir=\"$PWD/sql\" --user=\"$(id -un)\" --bind-address=127.0.0.1 --port=\"$1\" --socket=socket --max-connections=500 --skip-log-bin --innodb-flush-log-at-trx-commit=0";

  private DatabaseServer() {}

  static List<String> listSchemaStatements(Topology topology, SqlEngine engine) {
    Stream<String> springTables =
        topology.spec().selection().usesSpring()
            ? Stream.of(
                "CREATE TABLE disabled_route (path VARCHAR(200) PRIMARY KEY)",
                "CREATE TABLE served_request (id SERIAL PRIMARY KEY, path VARCHAR(200), served_at TIMESTAMP)")
            : Stream.empty();
    return Stream.concat(
            springTables,
            FlowGenerator.generateFlows(topology).stream()
                .filter(flow -> flow.sql() != null)
                .flatMap(
                    flow ->
                        listFlowStatements(flow, engine).stream()
                            .map(flow.getSqlNames()::rewriteStatement)))
        .toList();
  }

  private static List<String> listFlowStatements(Flow flow, SqlEngine engine) {
    List<String> statements =
        new ArrayList<>(
            engine.listSchemaStatements(
                flow.namespace(), SqlScenarios.hasUniqueIndex(flow.variant())));
    for (Component component : flow.variant().components()) {
      if (component instanceof Component.Table table) {
        statements.add(
            engine.formatCreateTable(flow.namespace() + "_" + table.name(), table.columns())
                + (table.transactional() || engine == SqlEngine.POSTGRESQL
                    ? ""
                    : " ENGINE=MyISAM"));
      }
    }
    return statements;
  }

  static void startServer(Topology topology, SqlEngine engine, ProcessGroup processes)
      throws IOException {
    Address address = topology.getDatabaseAddress();
    List<String> command = new ArrayList<>();
    if (engine == SqlEngine.POSTGRESQL
        && Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0)) {
      // PostgreSQL refuses user 0, and another real user could not reach the data directory.
      command.addAll(List.of("unshare", "--map-user=65534", "--map-group=65534"));
    }
    String script =
        switch (engine) {
          case POSTGRESQL -> POSTGRESQL_SCRIPT;
          case MARIADB -> MARIADB_SCRIPT.formatted(MYSQL_OPTIONS);
          case MYSQL -> MYSQL_SCRIPT.formatted(MYSQL_OPTIONS);
        };
    command.addAll(List.of("sh", "-c", script, "database", Integer.toString(address.port())));
    processes.startProcess("database-" + address.port(), command, Map.of());
    String systemUrl =
        engine.formatUrl(address, engine == SqlEngine.POSTGRESQL ? "postgres" : "mysql");
    Threads.waitUntil(
        address + " accepts SQL",
        STARTUP_TIMEOUT,
        () -> {
          processes.requireAllAlive();
          try (Connection connection = DriverManager.getConnection(systemUrl, SqlEngine.USER, "")) {
            return connection.isValid(0);
          } catch (SQLException notReady) {
            return false;
          }
        });
    executeStatements(systemUrl, List.of("CREATE DATABASE " + SqlEngine.DATABASE));
    executeStatements(
        engine.formatUrl(address, SqlEngine.DATABASE), listSchemaStatements(topology, engine));
  }

  private static void executeStatements(String url, List<String> statements) throws IOException {
    try (Connection connection = DriverManager.getConnection(url, SqlEngine.USER, "");
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    } catch (SQLException e) {
      throw new IOException("cannot create the schema at " + url, e);
    }
  }
}
