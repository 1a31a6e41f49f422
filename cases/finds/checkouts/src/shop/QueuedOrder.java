package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/** Correct: the cached stock is only a filter, and a consumer's conditional update decides. */
class QueuedOrder {
  QueuedOrder() {
    scheduleJob(2000, this::relayEvents);
    Kafka.startConsumer(
        "queuedorder",
        event -> {
          try (Sql sql = Sql.beginTransaction()) {
            int updateCount =
                sql.executeUpdate(
                    "UPDATE queuedorder_stock SET quantity = quantity - 1 WHERE id = ? AND quantity > 0",
                    event.getString("sku"));
            sql.executeUpdate(
                "UPDATE queuedorder_orders SET status = ? WHERE id = ?",
                updateCount == 0 ? "cancelled" : "confirmed",
                event.getString("order"));
            sql.commitTransaction();
            if (updateCount == 0) REDIS.incr("queuedorder:available:" + event.getString("sku"));
          }
        });
  }

  Reply placeOrder(Request request) throws Exception {
    JSONObject event =
        new JSONObject().put("sku", request.id()).put("order", request.body().getString("order"));
    if (Long.parseLong(REDIS.get("queuedorder:available:" + request.id())) < 1)
      return createReply(409, "sold out");
    sleepFor(300);
    REDIS.decr("queuedorder:available:" + request.id());
    try (Sql sql = Sql.beginTransaction()) {
      sql.executeUpdate(
          "INSERT INTO queuedorder_orders (id, status) VALUES (?, 'pending')",
          event.getString("order"));
      if (!CONTROL)
        sql.executeUpdate("INSERT INTO queuedorder_outbox (payload) VALUES (?)", event.toString());
      sql.commitTransaction();
    }
    if (CONTROL) Kafka.sendRecord("queuedorder", request.id(), event);
    return createReply(202, "pending");
  }

  void relayEvents() throws Exception {
    try (Sql sql = Sql.openConnection()) {
      for (String[] row :
          sql.queryRows(
              "SELECT id, payload FROM queuedorder_outbox WHERE sent = false ORDER BY id")) {
        Kafka.sendRecord("queuedorder", new JSONObject(row[1]).getString("sku"), row[1]);
        sql.executeUpdate(
            "UPDATE queuedorder_outbox SET sent = true WHERE id = ?", Long.parseLong(row[0]));
      }
    }
  }
}
