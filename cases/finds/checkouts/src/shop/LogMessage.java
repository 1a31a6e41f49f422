package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/**
 * Double charge through PostgreSQL's logical messages, which Debezium relays. With CONTROL, the
 * event is a row.
 */
class LogMessage {
  Reply payOrder(Request request) throws Exception {
    try (Sql sql = Sql.beginTransaction()) {
      if (sql.queryText("SELECT status FROM logmessage_orders WHERE id = ?", request.id())
          .equals("paid")) return createReply(200, "paid");
      sleepFor(300);
      sql.executeUpdate("UPDATE logmessage_orders SET status = 'paid' WHERE id = ?", request.id());
      String payload =
          new JSONObject()
              .put("order", "logmessage-" + request.id())
              .put("amount", request.getAmount())
              .toString();
      if (CONTROL) sql.executeUpdate("INSERT INTO logmessage_outbox (payload) VALUES (?)", payload);
      else sql.queryText("SELECT pg_logical_emit_message(true, 'outbox', ?::text)", payload);
      sql.commitTransaction();
    }
    return createReply(200, "paid");
  }
}
