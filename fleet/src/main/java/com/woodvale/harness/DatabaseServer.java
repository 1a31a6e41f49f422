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
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Starts the fleet's database server on loopback, and creates its tables. */
final class DatabaseServer {
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(2);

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
    switch (engine) {
      case POSTGRESQL ->
          processes.startStore(
              "postgresql", address.port(), "sql", SqlEngine.USER, "--shared_buffers=32MB");
      case MARIADB -> processes.startStore("mariadb", address.port(), "sql");
      case MYSQL -> processes.startStore("mysql", address.port(), "sql");
    }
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
