package shop;

import com.zaxxer.hikari.HikariDataSource;
import java.sql.*;
import java.util.*;

/** A pooled connection. Closing it rolls an open transaction back. */
final class Sql implements AutoCloseable {
  private static final HikariDataSource POOL = new HikariDataSource();

  static {
    POOL.setJdbcUrl(System.getenv("JDBC_URL"));
    POOL.setMinimumIdle(2);
  }

  private final Connection connection;

  private Sql(boolean autoCommit) throws SQLException {
    connection = POOL.getConnection();
    connection.setAutoCommit(autoCommit);
  }

  static Sql openConnection() throws SQLException {
    return new Sql(true);
  }

  static Sql beginTransaction() throws SQLException {
    return new Sql(false);
  }

  private PreparedStatement prepareStatement(String sql, Object... parameters) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int index = 0; index < parameters.length; index++)
      statement.setObject(index + 1, parameters[index]);
    return statement;
  }

  int executeUpdate(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = prepareStatement(sql, parameters)) {
      return statement.executeUpdate();
    }
  }

  List<String[]> queryRows(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = prepareStatement(sql, parameters);
        ResultSet result = statement.executeQuery()) {
      List<String[]> rows = new ArrayList<>();
      while (result.next()) {
        String[] row = new String[result.getMetaData().getColumnCount()];
        for (int index = 0; index < row.length; index++) row[index] = result.getString(index + 1);
        rows.add(row);
      }
      return rows;
    }
  }

  String queryText(String sql, Object... parameters) throws SQLException {
    List<String[]> rows = queryRows(sql, parameters);
    return rows.isEmpty() ? null : rows.get(0)[0];
  }

  long queryNumber(String sql, Object... parameters) throws SQLException {
    return Long.parseLong(queryText(sql, parameters));
  }

  void commitTransaction() throws SQLException {
    connection.commit();
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
