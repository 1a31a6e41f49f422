package shop;

import org.json.JSONObject;

/** Correct. The hop turns a refusal into a backorder, so no client is ever refused. */
final class HopBackorder extends Flow {
  @Override
  Response handleRequest(String action, String id, JSONObject body) {
    switch (action) {
      case "create" -> setValue("stock:" + id, 1);
      case "order" -> {
        return callService("backorders", id, "take", body);
      }
      default -> {
        if (getInt("stock:" + id) < 1) {
          return createResponse(409, "error", "refused");
        }
        sleepMillis(300);
        REDIS.decr(toKey("stock:" + id));
      }
    }
    return createResponse(200, "ok", true);
  }
}
