package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/**
 * Double charge through Debezium's outbox, whose row is deleted in its own transaction. With
 * CONTROL, the row stays.
 */
class LogOutbox {
  Reply payOrder(Request request) throws Exception {
    try (Sql sql = Sql.beginTransaction()) {
      if (sql.queryText("SELECT status FROM logoutbox_orders WHERE id = ?", request.id())
          .equals("paid")) return createReply(200, "paid");
      sleepFor(300);
      sql.executeUpdate("UPDATE logoutbox_orders SET status = 'paid' WHERE id = ?", request.id());
      UUID eventId = UUID.randomUUID();
      sql.executeUpdate(
          "INSERT INTO logoutbox_outbox (id, payload) VALUES (?, ?)",
          eventId,
          new JSONObject()
              .put("order", "logoutbox-" + request.id())
              .put("amount", request.getAmount())
              .toString());
      if (!CONTROL) sql.executeUpdate("DELETE FROM logoutbox_outbox WHERE id = ?", eventId);
      sql.commitTransaction();
    }
    return createReply(200, "paid");
  }
}
