package com.woodvale.shop;

import com.woodvale.gateway.GatewayPaths;
import com.woodvale.platform.Handler;
import com.woodvale.platform.Shop;
import com.woodvale.util.Document;
import java.sql.Connection;

/** Records an order's one payment or refund as a row of its own. */
public final class SqlPayments {

  private static final Document RECORDED = Document.of("status", "recorded");
  private static final Document DUPLICATE = Document.refuse("already recorded");

  private SqlPayments() {}

  /** Like an ORM, reloads the order and skips the UPDATE if the status would not change. */
  public static Document payWithDirtyCheck(Shop shop, Document request) {
    if (!isPlaced(shop, request)) {
      return DUPLICATE;
    }
    shop.processAttachment(request);
    return shop.repository()
        .runTransaction(
            () -> {
              insertRow(shop, request, "payments");
              if (isPlaced(shop, request)) {
                closeOrder(shop, request);
              }
              return RECORDED;
            });
  }

  public static Document refundAfterCheck(Shop shop, Document request) {
    return shop.repository()
        .runTransaction(
            () -> {
              if (!isPlaced(shop, request)) {
                return DUPLICATE;
              }
              shop.processAttachment(request);
              closeOrder(shop, request);
              return insertRow(shop, request, "refunds");
            });
  }

  /** Passes the order's stored amount to {@code handler}, for a request that has none. */
  public static Handler useOrderAmount(Handler handler) {
    return (shop, request) ->
        handler.handle(
            shop,
            request.with(
                "amount", shop.repository().listOrderAmounts(request.getId(), false).get(0)));
  }

  public static Handler insertAfterTransition(String table) {
    return (shop, request) ->
        shop.repository()
            .runTransaction(
                () -> {
                  shop.processAttachment(request);
                  return shop.repository()
                              .executeUpdate(
                                  "UPDATE shop_orders SET status = 'closed' WHERE customer_id = ? AND status = 'placed'",
                                  request.getId())
                          == 1
                      ? insertRow(shop, request, table)
                      : DUPLICATE;
                });
  }

  public static Document chargeThenRecordKey(Shop shop, Document request) {
    if (shop.repository()
            .queryLong("SELECT count(*) FROM shop_payments WHERE order_id = ?", request.getId())
        > 0) {
      return DUPLICATE;
    }
    shop.consultPeers(request);
    shop.gateway().post(GatewayPaths.CHARGE, request);
    return recordKey(shop, request);
  }

  public static Document recordKeyThenCharge(Shop shop, Document request) {
    Document response = recordKey(shop, request);
    if (response.isAccepted()) {
      shop.consultPeers(request);
      shop.gateway().post(GatewayPaths.CHARGE, request);
    }
    return response;
  }

  /** Relies on a unique index. */
  private static Document recordKey(Shop shop, Document request) {
    return shop.repository()
        .tryTransaction(
            Connection.TRANSACTION_READ_COMMITTED, () -> insertRow(shop, request, "payments"))
        .orElse(DUPLICATE);
  }

  private static boolean isPlaced(Shop shop, Document request) {
    return !shop.repository()
        .queryRows(
            "SELECT id FROM shop_orders WHERE customer_id = ? AND status = 'placed'",
            request.getId())
        .isEmpty();
  }

  private static void closeOrder(Shop shop, Document request) {
    shop.repository()
        .executeUpdate(
            "UPDATE shop_orders SET status = 'closed' WHERE customer_id = ?", request.getId());
  }

  private static Document insertRow(Shop shop, Document request, String table) {
    shop.repository()
        .executeUpdate(
            "INSERT INTO shop_" + table + " (order_id, amount) VALUES (?, ?)",
            request.getId(),
            request.getLong("amount"));
    return RECORDED;
  }
}
