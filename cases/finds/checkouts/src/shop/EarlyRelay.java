package shop;

import static shop.Shop.*;

import java.util.*;

/**
 * Stale for good: the relay evicts the cache before a slow page fills it. With CONTROL, the update
 * evicts it, and no relay runs.
 */
class EarlyRelay {
  EarlyRelay() {
    if (!CONTROL) scheduleJob(500, this::relayEvents);
  }

  Reply readPrice(Request request) throws Exception {
    String price = REDIS.get("earlyrelay:price:" + request.id());
    if (price == null) {
      try (Sql sql = Sql.openConnection()) {
        price = sql.queryText("SELECT price FROM earlyrelay_products WHERE id = ?", request.id());
      }
      sleepFor(1200);
      REDIS.setex("earlyrelay:price:" + request.id(), 3600, price);
    }
    return createReply(200, price);
  }

  Reply updatePrice(Request request) throws Exception {
    try (Sql sql = Sql.beginTransaction()) {
      sql.executeUpdate(
          "UPDATE earlyrelay_products SET price = ? WHERE id = ?",
          request.getAmount(),
          request.id());
      sql.executeUpdate("INSERT INTO earlyrelay_outbox (sku) VALUES (?)", request.id());
      sql.commitTransaction();
    }
    REDIS.del("earlyrelay:price:" + request.id());
    return createReply(200, "updated");
  }

  void relayEvents() throws Exception {
    try (Sql sql = Sql.openConnection()) {
      for (String[] row :
          sql.queryRows("SELECT id, sku FROM earlyrelay_outbox WHERE sent = false ORDER BY id")) {
        REDIS.del("earlyrelay:price:" + row[1]);
        sql.executeUpdate(
            "UPDATE earlyrelay_outbox SET sent = true WHERE id = ?", Long.parseLong(row[0]));
      }
    }
  }
}
