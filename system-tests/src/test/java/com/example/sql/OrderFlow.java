package com.example.sql;

import java.sql.SQLException;
import java.util.List;
import java.util.Locale;

/**
 * A request on one order. Each flow has two tables of its own, for which {@code @orders} and {@code
 * @rows} stand in a statement.
 */
public enum OrderFlow {
  IGNORED_VERSION(true, "note INT"),
  IGNORED_VALUE(true, "note INT"),
  RETRIED_VERSION(false, "note INT"),
  /** Ignores the update count, but the winner has made the same change. */
  GUARDED_TRANSITION(false, "note INT"),
  PAYMENT(true, "x BIGINT"),
  DEFAULTED_PAYMENT(true, "x DECIMAL(10, 2), y VARCHAR(9) DEFAULT 'captured'"),
  LISTED_SHIPMENT(true, "x VARCHAR(40)"),
  LISTED_REFUND(true, "x DECIMAL(10, 2), y VARCHAR(9)"),
  LISTED_REMARK(false, "x VARCHAR(40)"),
  REMARK_WITH_AMOUNT(false, "amount BIGINT, y VARCHAR(9)"),
  LISTED_TRANSITION(false, "x INT, y INT"),
  DEFAULT_FLAG(true, "x BOOLEAN"),
  UNINDEXED_ROW(true, "x BIGINT"),
  /** Repeats a query between its check and its insert, whose row gets the server's time. */
  REPEATED_QUERY(true, "x BIGINT, y TIMESTAMP DEFAULT CURRENT_TIMESTAMP"),
  /** Correct only because of a unique index, which {@link #listProductionStatements} adds. */
  UNIQUE_ROW(false, "x BIGINT");

  private final boolean bug;
  private final String columns;

  OrderFlow(boolean bug, String columns) {
    this.bug = bug;
    this.columns = columns;
  }

  public boolean isBug() {
    return bug;
  }

  public String formatSchema() {
    return resolveTables(
        """
        CREATE TABLE @orders (id BIGINT PRIMARY KEY, stage INT, total BIGINT, address VARCHAR(40), version INT);
        CREATE TABLE @rows (id SERIAL PRIMARY KEY, parent BIGINT NOT NULL, %s);
        """
            .formatted(columns));
  }

  /** Returns the statements that production has run beyond the schema. */
  public static List<String> listProductionStatements() {
    return List.of(UNIQUE_ROW.resolveTables("CREATE UNIQUE INDEX one_row ON @rows (parent)"));
  }

  String resolveTables(String sql) {
    return sql.replace("@", name().toLowerCase(Locale.ROOT) + "_");
  }

  void handleRequest(Tables tables, long id) throws SQLException {
    List<Object> order =
        tables.execute("SELECT stage, total, address, version FROM @orders WHERE id = ?", id);
    long total = (Long) order.get(1);
    switch (this) {
      case IGNORED_VERSION -> {
        addUnderVersion(tables, id, order);
        tables.execute("INSERT INTO @rows (parent, note) VALUES (?, 30)", id);
      }
      case IGNORED_VALUE ->
          tables.execute(
              "UPDATE @orders SET total = ? WHERE id = ? AND total = ?", total + 30, id, total);
      case RETRIED_VERSION -> {
        if (!addUnderVersion(tables, id, order)) {
          handleRequest(tables, id);
        }
      }
      case GUARDED_TRANSITION ->
          tables.execute(
              "UPDATE @orders SET stage = 20 WHERE id = ? AND stage = ?", id, order.get(0));
      case UNINDEXED_ROW, UNIQUE_ROW, REPEATED_QUERY -> {
        if (tables.execute("SELECT id FROM @rows WHERE parent = ?", id).isEmpty()) {
          for (int lineIndex = 0; this == REPEATED_QUERY && lineIndex < 3; lineIndex++) {
            tables.execute("SELECT total FROM @orders WHERE id = ?", id);
          }
          tables.insertUnlessPresent("INSERT INTO @rows (parent, x) VALUES (?, ?)", id, total);
        }
      }
      case DEFAULT_FLAG -> {
        tables.execute("UPDATE @rows SET x = false WHERE parent = ?", id);
        tables.execute("INSERT INTO @rows (parent, x) VALUES (?, true)", id);
      }
      case PAYMENT, DEFAULTED_PAYMENT -> advanceOrder(tables, id, order, "x", "" + total);
      case LISTED_SHIPMENT -> advanceOrder(tables, id, order, "x", "'" + order.get(2) + "'");
      case LISTED_REFUND -> advanceOrder(tables, id, order, "x, y", total + ", 'refund'");
      case LISTED_REMARK -> advanceOrder(tables, id, order, "x", "'marked as paid'");
      case REMARK_WITH_AMOUNT -> advanceOrder(tables, id, order, "amount, y", total + ", 'paid'");
      case LISTED_TRANSITION -> advanceOrder(tables, id, order, "x, y", order.get(0) + ", 20");
    }
  }

  private static boolean addUnderVersion(Tables tables, long id, List<Object> order)
      throws SQLException {
    return tables
        .execute(
            "UPDATE @orders SET total = ?, version = version + 1 WHERE id = ? AND version = ?",
            (Long) order.get(1) + 30,
            id,
            order.get(3))
        .equals(List.of(1));
  }

  private static void advanceOrder(
      Tables tables, long id, List<Object> order, String columns, String values)
      throws SQLException {
    if (order.get(0).equals(10)) {
      tables.execute("UPDATE @orders SET stage = 20 WHERE id = ?", id);
      tables.execute("INSERT INTO @rows (parent, " + columns + ") VALUES (?, " + values + ")", id);
    }
  }
}
