package shop;

import org.json.JSONObject;

/** An oversell. The reply has the remaining stock, and the last unit's sale is logged. */
final class SoldOutLog extends Flow {
  @Override
  Response handleRequest(String action, String id, JSONObject body) {
    return switch (action) {
      case "create" -> handleCreate(id);
      case "order" -> callInventory(id, "take", body);
      case "take" -> handleTake(id);
      default -> createResponse(404, "error", "unknown action");
    };
  }

  private Response handleCreate(String id) {
    setValue("stock:" + id, 1);
    return createResponse(200, "ok", true);
  }

  private Response handleTake(String id) {
    if (getInt("stock:" + id) < 1) {
      return createResponse(409, "error", "refused");
    }
    sleepMillis(300);
    long remaining = REDIS.decr(toKey("stock:" + id));
    if (!CONTROL && remaining == 0) {
      System.out.println(id + " is sold out");
    }
    return createResponse(200, "remaining", remaining);
  }
}
