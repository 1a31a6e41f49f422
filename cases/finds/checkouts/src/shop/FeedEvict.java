package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/**
 * Correct: a change feed without the agent publishes each update, and a consumer evicts the cache.
 * With CONTROL, the update publishes.
 */
class FeedEvict {
  FeedEvict() {
    if (!SERVICE.equals("feed"))
      Kafka.startConsumer(
          "feedevict",
          event -> {
            if (CONTROL) sleepFor(1500);
            REDIS.del("feedevict:price:" + event.getString("sku"));
          });
  }

  Reply readPrice(Request request) throws Exception {
    String price = REDIS.get("feedevict:price:" + request.id());
    if (price == null) {
      try (Sql sql = Sql.openConnection()) {
        price = sql.queryText("SELECT price FROM feedevict_products WHERE id = ?", request.id());
      }
      sleepFor(400);
      REDIS.setex("feedevict:price:" + request.id(), 3600, price);
    }
    return createReply(200, price);
  }

  Reply updatePrice(Request request) throws Exception {
    try (Sql sql = Sql.openConnection()) {
      sql.executeUpdate(
          "UPDATE feedevict_products SET price = ? WHERE id = ?",
          request.getAmount(),
          request.id());
    }
    REDIS.del("feedevict:price:" + request.id());
    if (CONTROL) publishChange(request);
    return createReply(200, "updated");
  }

  Reply publishChange(Request request) throws Exception {
    Kafka.sendRecord("feedevict", request.id(), new JSONObject().put("sku", request.id()));
    return createReply(200, "published");
  }
}
