package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/**
 * Correct: a delay queue dead-letters a second eviction after 2 s. With CONTROL, a timer evicts.
 */
class DelayedEvict {
  final java.util.concurrent.ScheduledExecutorService timer =
      java.util.concurrent.Executors.newSingleThreadScheduledExecutor();

  DelayedEvict() throws Exception {
    Rabbit.startConsumer(
        "delayedevict", event -> REDIS.del("delayedevict:price:" + event.getString("sku")));
    Rabbit.openChannel()
        .queueDeclare(
            "delayedevict.delay",
            true,
            false,
            false,
            Map.of(
                "x-message-ttl",
                2000,
                "x-dead-letter-exchange",
                "",
                "x-dead-letter-routing-key",
                "delayedevict"));
  }

  Reply readPrice(Request request) throws Exception {
    String price = REDIS.get("delayedevict:price:" + request.id());
    if (price == null) {
      try (Sql sql = Sql.openConnection()) {
        price = sql.queryText("SELECT price FROM delayedevict_products WHERE id = ?", request.id());
      }
      sleepFor(400);
      REDIS.setex("delayedevict:price:" + request.id(), 3600, price);
    }
    return createReply(200, price);
  }

  Reply updatePrice(Request request) throws Exception {
    try (Sql sql = Sql.openConnection()) {
      sql.executeUpdate(
          "UPDATE delayedevict_products SET price = ? WHERE id = ?",
          request.getAmount(),
          request.id());
    }
    REDIS.del("delayedevict:price:" + request.id());
    if (CONTROL)
      timer.schedule(
          () -> REDIS.del("delayedevict:price:" + request.id()),
          2,
          java.util.concurrent.TimeUnit.SECONDS);
    else Rabbit.publishMessage("delayedevict.delay", new JSONObject().put("sku", request.id()));
    return createReply(200, "updated");
  }
}
