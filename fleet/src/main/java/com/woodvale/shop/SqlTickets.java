package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.util.Document;
import java.sql.Connection;
import java.util.List;

/** Sells and numbers the tickets of an event. A ticket row holds only ids. */
public final class SqlTickets {

  private static final Document SOLD_OUT = Document.refuse("sold out");

  private SqlTickets() {}

  public static Document createEvent(Shop shop, Document request) {
    shop.repository()
        .executeUpdate(
            "INSERT INTO shop_events (event_id, quantity, sold) VALUES (?, ?, 0)",
            request.getId(),
            request.getLong("quantity"));
    return Document.of("status", "created");
  }

  public static Document sellByRewrite(Shop shop, Document request) {
    return shop.repository()
        .runTransaction(
            () -> {
              List<Long> event =
                  shop.repository()
                      .queryRows(
                          "SELECT sold, quantity FROM shop_events WHERE event_id = ?",
                          request.getId())
                      .get(0);
              if (event.get(0) >= event.get(1)) {
                return SOLD_OUT;
              }
              shop.consultPeers(request);
              shop.repository()
                  .executeUpdate(
                      "UPDATE shop_events SET sold = ? WHERE event_id = ?",
                      event.get(0) + 1,
                      request.getId());
              return insertTicket(shop, request);
            });
  }

  public static Document sellByGuardedIncrement(Shop shop, Document request) {
    shop.consultPeers(request);
    return shop.repository()
        .runTransaction(
            () ->
                shop.repository()
                            .executeUpdate(
                                "UPDATE shop_events SET sold = sold + 1 WHERE event_id = ? AND sold < quantity",
                                request.getId())
                        == 1
                    ? insertTicket(shop, request)
                    : SOLD_OUT);
  }

  public static Document assignNextNumber(Shop shop, Document request) {
    long number =
        shop.repository()
                .queryLong(
                    "SELECT coalesce(max(seat), 0) AS highest FROM shop_seats WHERE event_id = ?",
                    request.getId())
            + 1;
    shop.consultPeers(request);
    shop.repository()
        .executeUpdate(
            "INSERT INTO shop_seats (event_id, customer_id, seat) VALUES (?, ?, ?)",
            request.getId(),
            request.getLong("customer"),
            number);
    return Document.of("assigned", number);
  }

  public static Document assignNextNumberUnderLock(Shop shop, Document request) {
    RedisLock lock = Wallets.acquireLock(shop, request, "lock", RedisLock.LONG_LEASE);
    try {
      return assignNextNumber(shop, request);
    } finally {
      lock.unlock();
    }
  }

  /** Relies on a unique index. */
  public static Document assignNextNumberWithRetries(Shop shop, Document request) {
    return SqlStock.retryTransaction(
        shop, Connection.TRANSACTION_READ_COMMITTED, () -> assignNextNumber(shop, request));
  }

  private static Document insertTicket(Shop shop, Document request) {
    shop.repository()
        .executeUpdate(
            "INSERT INTO shop_tickets (event_id, customer_id) VALUES (?, ?)",
            request.getId(),
            request.getLong("customer"));
    return Document.of("status", "sold");
  }
}
