package com.example.safety;

import static com.example.safety.SqlLimitCases.connectTo;
import static com.example.safety.SqlLimitCases.executeSql;
import static com.example.safety.SqlLimitCases.queryNumber;

import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;

/** What a server, a pooler or a driver's static state would show of the agent's own queries. */
final class SqlInterferenceCases {
  static final List<Case> ALL =
      List.of(
          new Case(
              "mariadb-session-queries",
              1,
              (environment, size) -> countQueries(environment, "mariadb")),
          new Case(
              "mysql-session-queries",
              1,
              (environment, size) -> countQueries(environment, "mysql")),
          new Case("sql-table-lock", 1, SqlInterferenceCases::writeBesideLockedTable),
          new Case("sql-host-status", 1, SqlInterferenceCases::logInAfterOwnRefusal));

  private SqlInterferenceCases() {}

  private static Object countQueries(Environment environment, String scheme) throws SQLException {
    try (Connection connection = environment.connectDatabase(scheme)) {
      return queryNumber(
          connection,
          "SELECT variable_value FROM information_schema.session_status WHERE variable_name = 'QUESTIONS'");
    }
  }

  /** Returns how often a session was seen to have waited over a second for the table's lock. */
  private static Object writeBesideLockedTable(Environment environment, int size) throws Exception {
    String database = "locked_" + ProcessHandle.current().pid();
    try (Connection administration = environment.connectDatabase("postgresql")) {
      executeSql(administration, "CREATE DATABASE " + database + " TEMPLATE template0");
    }
    try (Connection migration = connectTo(environment, "postgresql", database, "");
        Connection connection = connectTo(environment, "postgresql", database, "")) {
      executeSql(migration, "CREATE TABLE archive (id INT PRIMARY KEY)");
      executeSql(migration, "CREATE TABLE visits (id INT)");
      migration.setAutoCommit(false);
      executeSql(migration, "LOCK TABLE archive");
      int waitCount = 0;
      for (int index = 0; index < 15; index++) {
        executeSql(connection, "INSERT INTO visits (id) VALUES (1)");
        Thread.sleep(200);
        waitCount +=
            queryNumber(
                connection,
                "SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid)"
                    + " WHERE datname = current_database() AND waitstart < now() - interval '1 s'");
      }
      return waitCount;
    }
  }

  /**
   * The server refuses the agent's login. pgJDBC would remember that for the first of two names of
   * the server, and give the service's next login to the second.
   */
  private static Object logInAfterOwnRefusal(Environment environment, int size) throws Exception {
    String user = "single_" + ProcessHandle.current().pid();
    URI server = URI.create(environment.getJdbcUrl("postgresql").substring("jdbc:".length()));
    String url =
        environment
            .getJdbcUrl("postgresql")
            .replace(
                server.getAuthority(), server.getAuthority() + ",localhost:" + server.getPort());
    try (Connection administration = DriverManager.getConnection(url)) {
      executeSql(administration, "CREATE ROLE " + user + " LOGIN CONNECTION LIMIT 1");
      executeSql(administration, "CREATE DATABASE " + user + " TEMPLATE template0 OWNER " + user);
    }
    try (Connection ignored =
            DriverManager.getConnection(
                "jdbc:postgresql://" + server.getAuthority() + "/" + user, user, "");
        Connection connection = DriverManager.getConnection(url)) {
      Object executor = connection.getClass().getMethod("getQueryExecutor").invoke(connection);
      return executor
          .getClass()
          .getMethod("getHostSpec")
          .invoke(executor)
          .toString()
          .equals(server.getAuthority());
    }
  }
}
