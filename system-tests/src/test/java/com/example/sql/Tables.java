package com.example.sql;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Runs statements on the tables of one flow. */
record Tables(Connection connection, OrderFlow flow) {
  /** Returns the cells of a query, or else the update count. */
  List<Object> execute(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(flow.resolveTables(sql))) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      if (!statement.execute()) {
        return List.of(statement.getUpdateCount());
      }
      List<Object> cells = new ArrayList<>();
      for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
        for (int index = 1; index <= rows.getMetaData().getColumnCount(); index++) {
          cells.add(rows.getObject(index));
        }
      }
      return cells;
    }
  }

  void insertUnlessPresent(String insert, Object... parameters) throws SQLException {
    execute(
        connection.getMetaData().getURL().startsWith("jdbc:postgresql")
            ? insert + " ON CONFLICT DO NOTHING"
            : insert.replace("INSERT", "INSERT IGNORE"),
        parameters);
  }
}
