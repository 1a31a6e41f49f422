package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/**
 * A slow duplicate inserts the order's outbox row again, after the relay has deleted it. With
 * CONTROL, the row has a serial key.
 */
class KeyedOutbox {
  KeyedOutbox() {
    scheduleJob(500, this::relayEvents);
  }

  Reply payOrder(Request request) throws Exception {
    try (Sql sql = Sql.beginTransaction()) {
      if (sql.queryText("SELECT status FROM keyedoutbox_orders WHERE id = ?", request.id())
          .equals("paid")) return createReply(200, "paid");
      sendRequest("provider", "/v1/query", new JSONObject().put("order", request.id()), 5000);
      sql.executeUpdate("UPDATE keyedoutbox_orders SET status = 'paid' WHERE id = ?", request.id());
      sql.executeUpdate(
          "INSERT INTO keyedoutbox_outbox (id, order_id) VALUES (?, ?) ON CONFLICT DO NOTHING",
          CONTROL ? UUID.randomUUID().toString() : "charge-" + request.id(),
          request.id());
      sql.commitTransaction();
    }
    return createReply(200, "paid");
  }

  void relayEvents() throws Exception {
    try (Sql sql = Sql.openConnection()) {
      for (String[] row : sql.queryRows("SELECT id, order_id FROM keyedoutbox_outbox")) {
        postCharge("keyedoutbox-" + row[1], 2500);
        sql.executeUpdate("DELETE FROM keyedoutbox_outbox WHERE id = ?", row[0]);
      }
    }
  }
}
