package com.woodvale.shop;

import com.woodvale.platform.Role;
import com.woodvale.platform.Shop;
import com.woodvale.sql.Repository;
import com.woodvale.util.Document;
import java.sql.Connection;

/**
 * Order rows in the database. A customer may have one welcome order, or orders up to a count or a
 * credit limit.
 */
public final class SqlOrders {
  public static final long MAX_ORDER_COUNT = 3;
  public static final long CREDIT_LIMIT = 10_000;
  private static final Document PLACED = Document.of("status", "placed");
  private static final Document OVER_LIMIT = Document.refuse("over the limit");

  private SqlOrders() {}

  /** A check that precedes the insert of an order. */
  public enum Limit {
    FIRST_ORDER,
    FIRST_ORDER_FOR_UPDATE,
    COUNT,
    CREDIT;

    boolean permitsOrder(Repository repository, Document request) {
      return switch (this) {
        case FIRST_ORDER, FIRST_ORDER_FOR_UPDATE ->
            repository.listOrderAmounts(request.getId(), this == FIRST_ORDER_FOR_UPDATE).isEmpty();
        case COUNT -> repository.countOrders(request.getId()) < MAX_ORDER_COUNT;
        case CREDIT ->
            repository.sumOrders(request.getId()) + request.getLong("amount") <= CREDIT_LIMIT;
      };
    }

    /** Checks and inserts, with no transaction of its own. */
    public Document placeOrder(Shop shop, Document request) {
      if (!permitsOrder(shop.repository(), request)) {
        return OVER_LIMIT;
      }
      shop.consultPeers(request);
      return insertOrder(shop, request);
    }

    public Document placeThroughOtherService(Shop shop, Document request) {
      if (!permitsOrder(shop.repository(), request)) {
        return OVER_LIMIT;
      }
      shop.consultPeers(request);
      return shop.services().call(Role.BACK, "insert", request);
    }

    public Document placeAtReadCommitted(Shop shop, Document request) {
      return shop.repository()
          .tryTransaction(Connection.TRANSACTION_READ_COMMITTED, () -> placeOrder(shop, request))
          .orElse(OVER_LIMIT);
    }

    public Document placeAtRepeatableRead(Shop shop, Document request) {
      return SqlStock.retryTransaction(
          shop, Connection.TRANSACTION_REPEATABLE_READ, () -> placeOrder(shop, request));
    }

    public Document placeSerializably(Shop shop, Document request) {
      return SqlStock.retryTransaction(
          shop, Connection.TRANSACTION_SERIALIZABLE, () -> placeOrder(shop, request));
    }

    /** Serializes a customer's orders by locking a row that always exists. */
    public Document placeUnderParentLock(Shop shop, Document request) {
      return shop.repository()
          .runTransaction(
              () -> {
                shop.repository().findStock(request.getId(), true);
                return placeOrder(shop, request);
              });
    }

    /** Takes the lock after an earlier read has fixed the transaction's snapshot. */
    public Document placeUnderLateLock(Shop shop, Document request) {
      return SqlStock.retryTransaction(
          shop,
          Connection.TRANSACTION_REPEATABLE_READ,
          () -> {
            shop.repository().findStock(request.getId(), false);
            shop.repository().findStock(request.getId(), true);
            return placeOrder(shop, request);
          });
    }
  }

  public static Document insertOrder(Shop shop, Document request) {
    shop.repository().insertOrder(request.getId(), request.getLong("amount"));
    return PLACED;
  }

  public static Document insertUnlessPresent(Shop shop, Document request) {
    if (!Limit.FIRST_ORDER.permitsOrder(shop.repository(), request)) {
      return OVER_LIMIT;
    }
    shop.consultPeers(request);
    return shop.repository().insertFirstOrder(request.getId(), request.getLong("amount"))
        ? PLACED
        : OVER_LIMIT;
  }

  public static Document mergeOrder(Shop shop, Document request) {
    shop.consultPeers(request);
    shop.repository().mergeOrder(request.getId(), request.getLong("amount"));
    return PLACED;
  }

  public static Document publishBeforeCommit(Shop shop, Document request) {
    return shop.repository()
        .runTransaction(
            () -> {
              Document response = insertOrder(shop, request);
              shop.publishMessage(Document.of("id", request.getId()));
              shop.processAttachment(request);
              return response;
            });
  }

  public static Document publishAfterCommit(Shop shop, Document request) {
    Document response =
        shop.repository()
            .runTransaction(
                () -> {
                  shop.processAttachment(request);
                  return insertOrder(shop, request);
                });
    shop.publishMessage(Document.of("id", request.getId()));
    return response;
  }

  public static void invoiceOrder(Shop shop, Document message) {
    for (long amount : shop.repository().listOrderAmounts(message.getId(), false)) {
      shop.saveDocument(shop.getKey("invoice", message), Document.of("amount", amount));
    }
  }

  public static Document showOrders(Shop shop, Document request) {
    return Document.of(
        "orders",
        shop.repository().listOrderAmounts(request.getId(), false).stream()
            .sorted()
            .toList()
            .toString());
  }
}
