package com.woodvale.sql;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * One flow's stock and orders, through handwritten SQL. Outside a transaction, each method commits
 * by itself. Thread-safe.
 */
public class Repository {
  private static final String INSERT_ORDER =
      "INSERT INTO shop_orders (customer_id, amount, status, placed_at) VALUES (?, ?, 'placed', ?)";
  private final SqlClient client;
  private final SqlEngine engine;

  Repository(SqlClient client, SqlEngine engine) {
    this.client = client;
    this.engine = engine;
  }

  /** Runs {@code body} in a transaction at read committed. */
  public final <T> T runTransaction(Supplier<T> body) {
    return client.runTransaction(Connection.TRANSACTION_READ_COMMITTED, body);
  }

  /**
   * Returns empty if a duplicate key, a deadlock, a serialization failure or a stale version rolled
   * the transaction back.
   */
  public final <T> Optional<T> tryTransaction(int isolationLevel, Supplier<T> body) {
    try {
      return Optional.of(client.runTransaction(isolationLevel, body));
    } catch (RuntimeException failure) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (cause instanceof jakarta.persistence.OptimisticLockException
            || (cause instanceof SQLException error
                && String.valueOf(error.getSQLState()).matches("23505|23000|40..."))) {
          return Optional.empty();
        }
      }
      throw failure;
    }
  }

  /** Returns the rows of a query whose columns are all integers. */
  public final List<List<Long>> queryRows(String sql, Object... parameters) {
    return client.queryRows(sql, parameters);
  }

  /** Returns the first column of the first row, which must exist. */
  public final long queryLong(String sql, Object... parameters) {
    return queryRows(sql, parameters).get(0).get(0);
  }

  public final int executeUpdate(String sql, Object... parameters) {
    return client.executeUpdate(sql, parameters);
  }

  public final void createStock(long sku, long quantity) {
    client.executeUpdate(
        "INSERT INTO shop_stock (sku, quantity, version) VALUES (?, ?, 0)", sku, quantity);
  }

  public StockItem findStock(long sku, boolean forUpdate) {
    List<Long> row =
        client
            .queryRows(
                "SELECT id, quantity, version FROM shop_stock WHERE sku = ?"
                    + (forUpdate ? " FOR UPDATE" : ""),
                sku)
            .get(0);
    StockItem item = new StockItem();
    item.id = row.get(0);
    item.sku = sku;
    item.quantity = row.get(1);
    item.version = row.get(2);
    return item;
  }

  public void setQuantity(StockItem item, long quantity) {
    client.executeUpdate("UPDATE shop_stock SET quantity = ? WHERE id = ?", quantity, item.id);
  }

  /**
   * Applies {@code change} to the quantity under optimistic locking. Call it inside {@link
   * #tryTransaction}.
   */
  public void changeVersionedQuantity(long sku, LongUnaryOperator change) {
    StockItem item = findStock(sku, false);
    if (client.executeUpdate(
            "UPDATE shop_stock SET quantity = ?, version = version + 1 WHERE id = ? AND version = ?",
            change.applyAsLong(item.quantity),
            item.id,
            item.version)
        == 0) {
      throw new jakarta.persistence.OptimisticLockException(
          "stock " + item.id + " no longer has version " + item.version);
    }
  }

  public final void decrementQuantity(long sku, long amount) {
    client.executeUpdate(
        "UPDATE shop_stock SET quantity = quantity - ? WHERE sku = ?", amount, sku);
  }

  public final boolean decrementIfAvailable(long sku, long amount) {
    return client.executeUpdate(
            "UPDATE shop_stock SET quantity = quantity - ? WHERE sku = ? AND quantity >= ?",
            amount,
            sku,
            amount)
        == 1;
  }

  public long countOrders(long customerId) {
    return client
        .queryRows(
            "SELECT count(*) FROM shop_orders WHERE customer_id = ? AND status = 'placed'",
            customerId)
        .get(0)
        .get(0);
  }

  public long sumOrders(long customerId) {
    return client
        .queryRows(
            "SELECT coalesce(sum(amount), 0) AS total FROM shop_orders WHERE customer_id = ?",
            customerId)
        .get(0)
        .get(0);
  }

  public List<Long> listOrderAmounts(long customerId, boolean forUpdate) {
    return client
        .queryRows(
            "SELECT amount FROM shop_orders WHERE customer_id = ?"
                + (forUpdate ? " FOR UPDATE" : ""),
            customerId)
        .stream()
        .map(row -> row.get(0))
        .toList();
  }

  public void insertOrder(long customerId, long amount) {
    executeInsert(INSERT_ORDER, customerId, amount);
  }

  public final boolean insertFirstOrder(long customerId, long amount) {
    return executeInsert(engine.ignoreDuplicates(INSERT_ORDER), customerId, amount) == 1;
  }

  public final void mergeOrder(long customerId, long amount) {
    executeInsert(engine.mergeDuplicates(INSERT_ORDER), customerId, amount);
  }

  private int executeInsert(String sql, long customerId, long amount) {
    return client.executeUpdate(sql, customerId, amount, Timestamp.from(Instant.now()));
  }
}
