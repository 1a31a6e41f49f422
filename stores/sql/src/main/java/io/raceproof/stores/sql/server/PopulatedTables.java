package io.raceproof.stores.sql.server;

import io.raceproof.stores.sql.model.SqlValue;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the tables that have a row, with one query for many tables. A run uses few of a schema's
 * tables, so reading each of the others would be most of its cost.
 */
final class PopulatedTables {
  /** PostgreSQL limits a result to 1,664 columns. */
  private static final int TABLES_PER_QUERY = 200;

  private final Connection connection;
  private final List<Table> tables;
  private final List<String> queries;

  /** Replaces the earlier instance of {@code connection}. */
  PopulatedTables(SqlServer server, Connection connection, List<Table> tables) throws SQLException {
    this.connection = connection;
    this.tables = tables;
    List<String> texts = new ArrayList<>();
    for (int start = 0; start < tables.size(); start += TABLES_PER_QUERY) {
      texts.add(
          tables.subList(start, Math.min(tables.size(), start + TABLES_PER_QUERY)).stream()
              .map(table -> "(SELECT 1 FROM " + table.quotedName() + " LIMIT 1)")
              .collect(Collectors.joining(", ", "SELECT ", "")));
    }
    queries = server.prepareQueries(connection, texts);
  }

  Set<Table> findTables() throws SQLException {
    Set<Table> populated = new HashSet<>();
    int tableIndex = 0;
    for (String query : queries) {
      for (SqlValue firstRow : Queries.listRows(connection, query).get(0)) {
        if (firstRow.type() != SqlValue.Type.NULL) {
          populated.add(tables.get(tableIndex));
        }
        tableIndex++;
      }
    }
    return populated;
  }
}
