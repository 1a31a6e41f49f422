package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/**
 * Correct saga: an order is pending until a consumer confirms it, or cancels it and returns its
 * unit. With CONTROL, no outbox is used.
 */
class OutboxSaga {
  OutboxSaga() {
    scheduleJob(2000, this::relayEvents);
    Kafka.startConsumer(
        "outboxsaga",
        event -> {
          try (Sql sql = Sql.beginTransaction()) {
            boolean isOversold =
                sql.queryNumber(
                        "SELECT quantity FROM outboxsaga_stock WHERE id = ? FOR UPDATE",
                        event.getString("sku"))
                    < 0;
            if (isOversold)
              sql.executeUpdate(
                  "UPDATE outboxsaga_stock SET quantity = quantity + 1 WHERE id = ?",
                  event.getString("sku"));
            sql.executeUpdate(
                "UPDATE outboxsaga_orders SET status = ? WHERE id = ?",
                isOversold ? "cancelled" : "confirmed",
                event.getString("order"));
            sql.commitTransaction();
          }
        });
  }

  Reply placeOrder(Request request) throws Exception {
    JSONObject event =
        new JSONObject().put("sku", request.id()).put("order", request.body().getString("order"));
    try (Sql sql = Sql.beginTransaction()) {
      if (sql.queryNumber("SELECT quantity FROM outboxsaga_stock WHERE id = ?", request.id()) < 1)
        return createReply(409, "sold out");
      sleepFor(300);
      sql.executeUpdate(
          "UPDATE outboxsaga_stock SET quantity = quantity - 1 WHERE id = ?", request.id());
      sql.executeUpdate(
          "INSERT INTO outboxsaga_orders (id, status) VALUES (?, 'pending')",
          event.getString("order"));
      if (!CONTROL)
        sql.executeUpdate("INSERT INTO outboxsaga_outbox (payload) VALUES (?)", event.toString());
      sql.commitTransaction();
    }
    if (CONTROL) Kafka.sendRecord("outboxsaga", request.id(), event);
    return createReply(202, "pending");
  }

  void relayEvents() throws Exception {
    try (Sql sql = Sql.openConnection()) {
      for (String[] row :
          sql.queryRows(
              "SELECT id, payload FROM outboxsaga_outbox WHERE sent = false ORDER BY id")) {
        Kafka.sendRecord("outboxsaga", new JSONObject(row[1]).getString("sku"), row[1]);
        sql.executeUpdate(
            "UPDATE outboxsaga_outbox SET sent = true WHERE id = ?", Long.parseLong(row[0]));
      }
    }
  }
}
