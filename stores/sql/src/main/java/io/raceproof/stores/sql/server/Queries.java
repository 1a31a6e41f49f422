package io.raceproof.stores.sql.server;

import io.raceproof.stores.sql.model.JdbcValues;
import io.raceproof.stores.sql.model.SqlValue;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Runs administrative statements. */
final class Queries {
  private Queries() {}

  static void executeStatement(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  static List<List<SqlValue>> listRows(Connection connection, String sql, String... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setString(index + 1, parameters[index]);
      }
      List<List<SqlValue>> rows = new ArrayList<>();
      if (statement.execute()) {
        ResultSet result = statement.getResultSet();
        ResultSetMetaData columns = result.getMetaData();
        while (result.next()) {
          rows.add(JdbcValues.readRow(result, columns));
        }
      }
      return rows;
    }
  }

  static List<String> listTexts(Connection connection, String sql, String... parameters)
      throws SQLException {
    return listRows(connection, sql, parameters).stream().map(row -> row.get(0).text()).toList();
  }

  static String quoteName(Connection connection, String name) throws SQLException {
    String quote = connection.getMetaData().getIdentifierQuoteString();
    return quote + name.replace(quote, quote + quote) + quote;
  }
}
