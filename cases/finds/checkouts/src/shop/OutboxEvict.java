package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/** Correct: an outbox event evicts the cache again. With CONTROL, the relay evicts it itself. */
class OutboxEvict {
  OutboxEvict() {
    scheduleJob(2000, this::relayEvents);
    Kafka.startConsumer(
        "outboxevict", event -> REDIS.del("outboxevict:price:" + event.getString("sku")));
  }

  Reply readPrice(Request request) throws Exception {
    String price = REDIS.get("outboxevict:price:" + request.id());
    if (price == null) {
      try (Sql sql = Sql.openConnection()) {
        price = sql.queryText("SELECT price FROM outboxevict_products WHERE id = ?", request.id());
      }
      sleepFor(400);
      REDIS.setex("outboxevict:price:" + request.id(), 3600, price);
    }
    return createReply(200, price);
  }

  Reply updatePrice(Request request) throws Exception {
    try (Sql sql = Sql.beginTransaction()) {
      sql.executeUpdate(
          "UPDATE outboxevict_products SET price = ? WHERE id = ?",
          request.getAmount(),
          request.id());
      sql.executeUpdate("INSERT INTO outboxevict_outbox (sku) VALUES (?)", request.id());
      sql.commitTransaction();
    }
    REDIS.del("outboxevict:price:" + request.id());
    return createReply(200, "updated");
  }

  void relayEvents() throws Exception {
    try (Sql sql = Sql.openConnection()) {
      for (String[] row :
          sql.queryRows("SELECT id, sku FROM outboxevict_outbox WHERE sent = false ORDER BY id")) {
        sleepFor(1000);
        if (CONTROL) REDIS.del("outboxevict:price:" + row[1]);
        else Kafka.sendRecord("outboxevict", row[1], new JSONObject().put("sku", row[1]));
        sql.executeUpdate(
            "UPDATE outboxevict_outbox SET sent = true WHERE id = ?", Long.parseLong(row[0]));
      }
    }
  }
}
