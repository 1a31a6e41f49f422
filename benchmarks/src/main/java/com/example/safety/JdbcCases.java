package com.example.safety;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The objects of each JDBC driver, and large batches, transactions and results. */
final class JdbcCases {
  static final List<Case> ALL =
      List.of(
          createCase("postgresql-types", 1, "postgresql", JdbcCases::inspectObjects),
          createCase("mariadb-types", 1, "mariadb", JdbcCases::inspectObjects),
          createCase("mysql-types", 1, "mysql", JdbcCases::inspectObjects),
          createCase("mysql-balanced-types", 1, "mysql:loadbalance", JdbcCases::inspectObjects),
          createCase("sql-batch", 50_000, "postgresql", JdbcCases::insertBatch),
          createCase("sql-transaction", 800, "postgresql", JdbcCases::writeInOneTransaction),
          createCase("sql-distinct-texts", 2000, "mariadb", JdbcCases::runDistinctQueries),
          createCase("sql-large-parameter", 30, "postgresql", JdbcCases::sendMebibytes));

  interface SqlBody {
    Object runCase(Environment environment, Connection connection, int size) throws SQLException;
  }

  private JdbcCases() {}

  static Case createCase(String name, int fullSize, String scheme, SqlBody body) {
    return new Case(
        name,
        fullSize,
        fullSize == 1 ? 2 : 0,
        (environment, size) -> {
          try (Connection connection = environment.connectDatabase(scheme);
              Statement statement = connection.createStatement()) {
            statement.execute("CREATE TEMPORARY TABLE notes (id INT PRIMARY KEY, body TEXT)");
            connection.setAutoCommit(false);
            return body.runCase(environment, connection, size);
          }
        });
  }

  private static Object inspectObjects(Environment environment, Connection connection, int size)
      throws SQLException {
    try (PreparedStatement query =
        connection.prepareStatement("SELECT count(*) FROM notes WHERE id = ?")) {
      query.setInt(1, size);
      ResultSet rows = query.executeQuery();
      List<Object> observed =
          new ArrayList<>(
              List.of(
                  getTypeName(connection),
                  getTypeName(query),
                  getTypeName(rows),
                  rows.getStatement() == query,
                  query.getConnection() == connection,
                  connection.getMetaData().getConnection() == connection,
                  connection.unwrap(Connection.class) == connection,
                  rows.next(),
                  rows.getInt(1)));
      try {
        query.setInt(2, 0);
      } catch (SQLException failure) {
        observed.add(failure.getClass());
      }
      return observed;
    }
  }

  private static String getTypeName(Object object) {
    return object.getClass().getName().replaceAll("\\d", "");
  }

  private static Object insertBatch(Environment environment, Connection connection, int size)
      throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO notes VALUES (?, 'text')")) {
      for (int index = 0; index < size; index++) {
        insert.setInt(1, index);
        insert.addBatch();
      }
      environment.measureHeap();
      return IntStream.of(insert.executeBatch()).sum();
    }
  }

  private static Object writeInOneTransaction(
      Environment environment, Connection connection, int size) throws SQLException {
    int rowCount = 0;
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO notes VALUES (?, ?)")) {
      for (int index = 0; index < size; index++) {
        insert.setInt(1, index);
        insert.setString(2, "n".repeat(100_000));
        rowCount += insert.executeUpdate();
      }
    }
    environment.measureHeap();
    connection.commit();
    return rowCount;
  }

  private static Object runDistinctQueries(Environment environment, Connection connection, int size)
      throws SQLException {
    int rowCount = 0;
    try (Statement statement = connection.createStatement()) {
      for (int index = 0; index < size; index++) {
        rowCount +=
            statement
                    .executeQuery(
                        "SELECT count(*) AS c"
                            + index
                            + " FROM notes WHERE id IN (0"
                            + ",1".repeat(200)
                            + ")")
                    .next()
                ? 1
                : 0;
      }
    }
    return rowCount;
  }

  private static Object sendMebibytes(Environment environment, Connection connection, int size)
      throws SQLException {
    try (PreparedStatement query = connection.prepareStatement("SELECT length(?)")) {
      query.setBytes(1, new byte[size << 20]);
      ResultSet rows = query.executeQuery();
      return List.of(rows.next(), rows.getInt(1));
    }
  }
}
