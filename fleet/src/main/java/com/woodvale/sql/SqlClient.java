package com.woodvale.sql;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Runs statements on one flow's tables, which they name as {@link SqlNames} expects. Thread-safe.
 */
interface SqlClient {

  /** Runs {@code body} in one transaction, at a {@link Connection} isolation level. */
  <T> T runTransaction(int isolationLevel, Supplier<T> body);

  /** Returns the rows of a query whose columns are all integers. */
  List<List<Long>> queryRows(String sql, Object... parameters);

  int executeUpdate(String sql, Object... parameters);

  static List<Long> readRow(ResultSet rows) throws SQLException {
    List<Long> row = new ArrayList<>();
    for (int index = 1; index <= rows.getMetaData().getColumnCount(); index++) {
      row.add(rows.getLong(index));
    }
    return row;
  }
}
