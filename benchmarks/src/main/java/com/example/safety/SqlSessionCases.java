package com.example.safety;

import static com.example.safety.JdbcCases.createCase;

import java.io.ByteArrayInputStream;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Session and cursor state that an additional query would change, and generated statements. */
final class SqlSessionCases {
  private static final int IDLE_THREAD_COUNT = 100;

  static final List<Case> ALL =
      List.of(
          createCase("mariadb-diagnostics", 1, "mariadb", SqlSessionCases::readDiagnostics),
          createCase("mysql-diagnostics", 1, "mysql", SqlSessionCases::readDiagnostics),
          new Case("sql-idle-threads", 1, SqlSessionCases::readOnManyThreads),
          createCase("sql-cursor-position", 1, "postgresql", SqlSessionCases::readBeforeFirstRow),
          createCase("mysql-cursor-state", 1, "mysql", SqlSessionCases::readCursorState),
          createCase("mariadb-cursor-state", 1, "mariadb", SqlSessionCases::readCursorState),
          createCase("sql-cursor-state", 1, "postgresql", SqlSessionCases::readCursorState),
          createCase("mysql-cursor-position", 1, "mysql", SqlSessionCases::readBeforeFirstRow),
          createCase("sql-savepoint", 1, "postgresql", SqlSessionCases::recoverAtSavepoint),
          createCase("sql-stream-parameters", 1, "postgresql", SqlSessionCases::bindStreams),
          createCase("sql-cursor", 1_000_000, "postgresql", SqlSessionCases::readCursor),
          createCase("sql-long-conditions", 3000, "postgresql", SqlSessionCases::queryManyIds),
          createCase("sql-nested-conditions", 40, "postgresql", SqlSessionCases::nestConditions));

  private SqlSessionCases() {}

  private static Object readDiagnostics(Environment environment, Connection connection, int size)
      throws SQLException {
    String table = "tickets_" + ProcessHandle.current().pid();
    try (Statement statement = connection.createStatement()) {
      statement.execute("CREATE OR REPLACE TABLE " + table + " (id SERIAL, code INT UNIQUE)");
      statement.executeUpdate("INSERT IGNORE INTO " + table + " (code) VALUES (1), (2), (2)");
      String inserted =
          queryText(
              connection, "SELECT CONCAT_WS(' ', ROW_COUNT(), LAST_INSERT_ID(), @@warning_count)");
      queryText(connection, "SELECT SQL_CALC_FOUND_ROWS id FROM " + table + " LIMIT 1");
      return inserted + " " + queryText(connection, "SELECT FOUND_ROWS()");
    }
  }

  /** Each thread of a pool reads ten pages of identifiers, and then stays idle. */
  private static Object readOnManyThreads(Environment environment, int size) throws Exception {
    ExecutorService pool = Executors.newFixedThreadPool(IDLE_THREAD_COUNT);
    try (Connection connection = environment.connectDatabase("postgresql");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TEMPORARY TABLE items AS SELECT g AS id, 'sku-' || g AS sku"
              + " FROM generate_series(1, 500) g");
      int characterCount = 0;
      for (int index = 0; index < IDLE_THREAD_COUNT; index++) {
        characterCount += pool.submit(() -> readPages(connection)).get();
      }
      environment.measureHeap();
      return characterCount;
    } finally {
      pool.shutdown();
    }
  }

  private static int readPages(Connection connection) throws SQLException, InterruptedException {
    int characterCount = 0;
    for (int page = 0; page < 10; page++) {
      characterCount += queryText(connection, "SELECT id, sku FROM items").length();
    }
    // Lets the agent classify the pages, instead of dropping them from a full buffer.
    Thread.sleep(20);
    return characterCount;
  }

  private static Object recoverAtSavepoint(Environment environment, Connection connection, int size)
      throws SQLException {
    List<String> observed = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE");
      statement.execute("INSERT INTO notes VALUES (1, 'first')");
      Savepoint savepoint = connection.setSavepoint();
      try {
        statement.execute("INSERT INTO notes VALUES (1, 'second')");
      } catch (SQLException duplicate) {
        observed.add(duplicate.getSQLState());
        connection.rollback(savepoint);
      }
      observed.add(queryText(connection, "SELECT body FROM notes"));
      return observed;
    }
  }

  private static Object bindStreams(Environment environment, Connection connection, int size)
      throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement(
            "INSERT INTO notes VALUES (length(?::bytea), ?), (0, NULL)",
            Statement.RETURN_GENERATED_KEYS)) {
      insert.setBinaryStream(1, new ByteArrayInputStream(new byte[9]));
      insert.setCharacterStream(2, new StringReader("streamed"));
      List<Object> observed = new ArrayList<>(List.of(insert.executeUpdate()));
      ResultSet keys = insert.getGeneratedKeys();
      observed.add(keys.isBeforeFirst());
      while (keys.next()) {
        observed.add(keys.getString(2) + keys.wasNull() + keys.getInt(1) + keys.wasNull());
      }
      return observed;
    }
  }

  /** The result has more rows than the agent copies. */
  private static Object readBeforeFirstRow(Environment environment, Connection connection, int size)
      throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 600) SELECT n FROM s")) {
      try {
        return rows.getInt(1);
      } catch (SQLException noCurrentRow) {
        return noCurrentRow.getSQLState() + " " + rows.next() + " " + rows.getInt(1);
      }
    }
  }

  private static Object readCursorState(Environment environment, Connection connection, int size)
      throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT count(*), NULL FROM notes")) {
      List<Object> observed = new ArrayList<>();
      for (Callable<Object> getter :
          List.<Callable<Object>>of(rows::wasNull, () -> rows.getInt(1))) {
        try {
          observed.add(getter.call());
        } catch (Exception noCurrentRow) {
          observed.add(noCurrentRow.toString());
        }
      }
      return observed;
    }
  }

  private static Object readCursor(Environment environment, Connection connection, int size)
      throws SQLException {
    try (PreparedStatement query =
        connection.prepareStatement(
            "SELECT n, repeat('r', 200), body FROM generate_series(1, ?) n LEFT JOIN notes ON id = n")) {
      query.setFetchSize(1000);
      query.setInt(1, size);
      ResultSet rows = query.executeQuery();
      long sum = 0;
      while (rows.next()) {
        sum += rows.getLong(1) + rows.getString(2).length();
      }
      environment.measureHeap();
      return sum;
    }
  }

  private static Object queryManyIds(Environment environment, Connection connection, int size)
      throws SQLException {
    return queryText(
        connection,
        IntStream.range(0, size)
            .mapToObj(id -> "(id = " + id + " AND body = 'b')")
            .collect(Collectors.joining(" OR ", "SELECT count(*) FROM notes WHERE ", "")));
  }

  private static Object nestConditions(Environment environment, Connection connection, int size)
      throws SQLException {
    return queryText(
        connection,
        "SELECT count(*) FROM notes WHERE "
            + "(CASE WHEN (".repeat(size)
            + "id = 1"
            + ") THEN 1 ELSE 0 END = 1 OR id = 2)".repeat(size));
  }

  private static String queryText(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      return rows.next() ? rows.getString(1) : "";
    }
  }
}
