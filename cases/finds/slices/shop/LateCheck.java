package shop;

import org.json.JSONObject;

/** An oversell. The slow gateway's read of a counter arrives after inventory's increments. */
final class LateCheck extends Flow {
  @Override
  Response handleRequest(String action, String id, JSONObject body) {
    switch (action) {
      case "create" -> REDIS.incrBy(toKey("stock:" + id), 1);
      case "order" -> {
        if (getInt("stock:" + id) < 1) {
          return createResponse(409, "error", "refused");
        }
        sleepMillis(400);
        callInventory(id, "take", body);
        sleepMillis(4200);
      }
      default -> REDIS.decr(toKey("stock:" + id));
    }
    return createResponse(200, "ok", true);
  }
}
