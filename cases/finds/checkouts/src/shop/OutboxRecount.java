package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/**
 * Correct: each entry's outbox event makes a consumer recompute the total. With CONTROL, the
 * request publishes the event.
 */
class OutboxRecount {
  OutboxRecount() {
    scheduleJob(2000, this::relayEvents);
    Kafka.startConsumer(
        "outboxrecount",
        event -> {
          try (Sql sql = Sql.openConnection()) {
            long total = 0;
            for (String[] row :
                sql.queryRows(
                    "SELECT id, amount FROM outboxrecount_entries WHERE account = ?",
                    event.getString("account"))) total += Long.parseLong(row[1]);
            REDIS.set("outboxrecount:total:" + event.getString("account"), Long.toString(total));
          }
        });
  }

  Reply addAmount(Request request) throws Exception {
    long total = Long.parseLong(REDIS.get("outboxrecount:total:" + request.id()));
    sleepFor(300);
    REDIS.set("outboxrecount:total:" + request.id(), Long.toString(total + request.getAmount()));
    try (Sql sql = Sql.beginTransaction()) {
      sql.executeUpdate(
          "INSERT INTO outboxrecount_entries (account, amount) VALUES (?, ?)",
          request.id(),
          request.getAmount());
      if (!CONTROL)
        sql.executeUpdate("INSERT INTO outboxrecount_outbox (account) VALUES (?)", request.id());
      sql.commitTransaction();
    }
    if (CONTROL)
      Kafka.sendRecord(
          "outboxrecount", request.id(), new JSONObject().put("account", request.id()));
    return createReply(200, "added");
  }

  Reply readTotal(Request request) {
    return createReply(200, REDIS.get("outboxrecount:total:" + request.id()));
  }

  void relayEvents() throws Exception {
    try (Sql sql = Sql.openConnection()) {
      for (String[] row :
          sql.queryRows(
              "SELECT id, account FROM outboxrecount_outbox WHERE sent = false ORDER BY id")) {
        Kafka.sendRecord("outboxrecount", row[1], new JSONObject().put("account", row[1]));
        sql.executeUpdate(
            "UPDATE outboxrecount_outbox SET sent = true WHERE id = ?", Long.parseLong(row[0]));
      }
    }
  }
}
