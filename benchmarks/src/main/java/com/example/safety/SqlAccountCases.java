package com.example.safety;

import static com.example.safety.SqlLimitCases.executeSql;
import static com.example.safety.SqlLimitCases.queryNumber;

import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Limits of a database account that the agent's logins count against. */
final class SqlAccountCases {
  private static final String OPTIONS = "?sslMode=disable";
  private static final int POOL_SIZE = 4;
  private static final int MAX_PASSWORD_ERROR_COUNT = 3;

  static final List<Case> ALL =
      List.of(
          new Case("mariadb-password-rotation", 1, SqlAccountCases::rotatePassword),
          new Case("mariadb-query-quota", 1, SqlAccountCases::exhaustQueryQuota),
          new Case("mariadb-login-transaction", 1, SqlAccountCases::readLoginState),
          new Case(
              "sql-connection-limit",
              1,
              (environment, size) -> fillPool(environment, "postgresql")),
          new Case(
              "mariadb-connection-limit",
              1,
              (environment, size) -> fillPool(environment, "mariadb")));

  private SqlAccountCases() {}

  /**
   * The server blocks the account after three failed logins in a row. Each URL stands for one
   * process, whose connection is older than the rotation.
   */
  private static Object rotatePassword(Environment environment, int size) throws Exception {
    String user = "rotating_" + ProcessHandle.current().pid();
    String address = getAddress(environment, "mariadb");
    List<Connection> pooled = new ArrayList<>();
    try (Connection administration = environment.connectDatabase("mariadb")) {
      executeSql(administration, "SET GLOBAL max_password_errors = " + MAX_PASSWORD_ERROR_COUNT);
      executeSql(administration, "CREATE OR REPLACE USER " + user + " IDENTIFIED BY 'first'");
      for (int index = 0; index < MAX_PASSWORD_ERROR_COUNT; index++) {
        executeSql(administration, "CREATE OR REPLACE DATABASE " + user + index);
        executeSql(administration, "GRANT ALL ON " + user + index + ".* TO " + user);
        pooled.add(DriverManager.getConnection(address + user + index + OPTIONS, user, "first"));
      }
      Thread.sleep(6000);
      executeSql(administration, "ALTER USER " + user + " IDENTIFIED BY 'second'");
      for (Connection connection : pooled) {
        executeSql(connection, "CREATE TABLE counts (id INT)");
        executeSql(connection, "INSERT INTO counts VALUES (1)");
      }
      Thread.sleep(2000);
    } finally {
      closeAll(pooled);
    }
    try (Connection renewed =
        DriverManager.getConnection(address + user + 0 + OPTIONS, user, "second")) {
      return queryNumber(renewed, "SELECT COUNT(*) FROM counts");
    }
  }

  /**
   * A pool as large as the account's limit fills while the catalog is read, and one login exceeds
   * it.
   */
  private static Object fillPool(Environment environment, String scheme) throws Exception {
    String user = "limited_" + ProcessHandle.current().pid();
    List<Connection> pooled = new ArrayList<>();
    try (Connection administration = environment.connectDatabase(scheme)) {
      if (scheme.equals("postgresql")) {
        executeSql(administration, "CREATE ROLE " + user + " LOGIN CONNECTION LIMIT " + POOL_SIZE);
        executeSql(administration, "CREATE DATABASE " + user + " TEMPLATE template0 OWNER " + user);
      } else {
        executeSql(
            administration, "CREATE USER " + user + " WITH MAX_USER_CONNECTIONS " + POOL_SIZE);
        executeSql(administration, "CREATE DATABASE " + user);
        executeSql(administration, "GRANT ALL ON " + user + ".* TO " + user);
      }
    }
    try {
      while (true) {
        pooled.add(
            DriverManager.getConnection(
                getAddress(environment, scheme) + user + OPTIONS, user, ""));
      }
    } catch (SQLException refusal) {
      return pooled.size() + " connections, then " + refusal.getSQLState();
    } finally {
      closeAll(pooled);
    }
  }

  /** The logins and inserts leave less of the quota than one probe for each login would need. */
  private static Object exhaustQueryQuota(Environment environment, int size) throws Exception {
    String user = "metered_" + ProcessHandle.current().pid();
    try (Connection administration = environment.connectDatabase("mariadb")) {
      executeSql(
          administration, "CREATE OR REPLACE USER " + user + " WITH MAX_QUERIES_PER_HOUR 200");
      executeSql(administration, "CREATE OR REPLACE DATABASE " + user);
      executeSql(administration, "CREATE TABLE " + user + ".counts (id INT)");
      executeSql(administration, "GRANT ALL ON " + user + ".* TO " + user);
      for (int index = 0; index < 85; index++) {
        try (Connection connection =
            DriverManager.getConnection(
                getAddress(environment, "mariadb") + user + OPTIONS, user, "")) {
          executeSql(connection, "INSERT INTO counts VALUES (1)");
        }
      }
      return queryNumber(administration, "SELECT COUNT(*) FROM " + user + ".counts");
    }
  }

  /** Without autocommit, a new connection is in a transaction only if {@code initSql} began one. */
  private static Object readLoginState(Environment environment, int size) throws Exception {
    String user = "manual_" + ProcessHandle.current().pid();
    try (Connection administration = environment.connectDatabase("mariadb")) {
      executeSql(administration, "CREATE OR REPLACE USER " + user);
    }
    List<Object> states = new ArrayList<>();
    for (String option : List.of("", "&initSql=BEGIN", "&sessionVariables=completion_type=2")) {
      String url = getAddress(environment, "mariadb") + OPTIONS + "&autocommit=false" + option;
      try (Connection connection = DriverManager.getConnection(url, user, "")) {
        states.add(queryNumber(connection, "SELECT @@in_transaction"));
      }
    }
    return states;
  }

  private static String getAddress(Environment environment, String scheme) {
    URI server = URI.create(environment.getJdbcUrl(scheme).substring("jdbc:".length()));
    return "jdbc:" + scheme + "://" + server.getAuthority() + "/";
  }

  private static void closeAll(List<Connection> connections) throws SQLException {
    for (Connection connection : connections) {
      connection.close();
    }
  }
}
