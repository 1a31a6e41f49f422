package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/** Double charge through a polled outbox and a consumer. */
class OutboxCharge {
  OutboxCharge() {
    scheduleJob(1000, this::relayEvents);
    Kafka.startConsumer(
        "outboxcharge", event -> postCharge(event.getString("order"), event.getLong("amount")));
  }

  Reply payOrder(Request request) throws Exception {
    try (Sql sql = Sql.beginTransaction()) {
      if (sql.queryText("SELECT status FROM outboxcharge_orders WHERE id = ?", request.id())
          .equals("paid")) return createReply(200, "paid");
      sleepFor(300);
      sql.executeUpdate(
          "UPDATE outboxcharge_orders SET status = 'paid' WHERE id = ?", request.id());
      sql.executeUpdate(
          "INSERT INTO outboxcharge_outbox (payload) VALUES (?)",
          new JSONObject()
              .put("order", "outboxcharge-" + request.id())
              .put("amount", request.getAmount())
              .toString());
      sql.commitTransaction();
    }
    return createReply(200, "paid");
  }

  void relayEvents() throws Exception {
    try (Sql sql = Sql.openConnection()) {
      for (String[] row :
          sql.queryRows("SELECT id, payload FROM outboxcharge_outbox ORDER BY id")) {
        if (CONTROL)
          postCharge(
              new JSONObject(row[1]).getString("order"), new JSONObject(row[1]).getLong("amount"));
        else Kafka.sendRecord("outboxcharge", row[0], row[1]);
        sql.executeUpdate("DELETE FROM outboxcharge_outbox WHERE id = ?", Long.parseLong(row[0]));
      }
    }
  }
}
