package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/** As QueuedOrder, but the consumer reads the stock first, so the recording shows it. */
class QueuedLocked {
  QueuedLocked() {
    scheduleJob(2000, this::relayEvents);
    Kafka.startConsumer(
        "queuedlocked",
        event -> {
          try (Sql sql = Sql.beginTransaction()) {
            sql.queryNumber(
                "SELECT quantity FROM queuedlocked_stock WHERE id = ? FOR UPDATE",
                event.getString("sku"));
            int updateCount =
                sql.executeUpdate(
                    "UPDATE queuedlocked_stock SET quantity = quantity - 1 WHERE id = ? AND quantity > 0",
                    event.getString("sku"));
            sql.executeUpdate(
                "UPDATE queuedlocked_orders SET status = ? WHERE id = ?",
                updateCount == 0 ? "cancelled" : "confirmed",
                event.getString("order"));
            sql.commitTransaction();
            if (updateCount == 0) REDIS.incr("queuedlocked:available:" + event.getString("sku"));
          }
        });
  }

  Reply placeOrder(Request request) throws Exception {
    JSONObject event =
        new JSONObject().put("sku", request.id()).put("order", request.body().getString("order"));
    if (Long.parseLong(REDIS.get("queuedlocked:available:" + request.id())) < 1)
      return createReply(409, "sold out");
    sleepFor(300);
    REDIS.decr("queuedlocked:available:" + request.id());
    try (Sql sql = Sql.beginTransaction()) {
      sql.executeUpdate(
          "INSERT INTO queuedlocked_orders (id, status) VALUES (?, 'pending')",
          event.getString("order"));
      if (!CONTROL)
        sql.executeUpdate("INSERT INTO queuedlocked_outbox (payload) VALUES (?)", event.toString());
      sql.commitTransaction();
    }
    if (CONTROL) Kafka.sendRecord("queuedlocked", request.id(), event);
    return createReply(202, "pending");
  }

  void relayEvents() throws Exception {
    try (Sql sql = Sql.openConnection()) {
      for (String[] row :
          sql.queryRows(
              "SELECT id, payload FROM queuedlocked_outbox WHERE sent = false ORDER BY id")) {
        Kafka.sendRecord("queuedlocked", new JSONObject(row[1]).getString("sku"), row[1]);
        sql.executeUpdate(
            "UPDATE queuedlocked_outbox SET sent = true WHERE id = ?", Long.parseLong(row[0]));
      }
    }
  }
}
