package shop;

import org.json.JSONObject;

/**
 * A real oversell. The caller checks and writes through a proxy, which first asks inventory to
 * authorize each call.
 */
final class HopSameAuth extends Flow {
  @Override
  Response handleRequest(String action, String id, JSONObject body) {
    return switch (action) {
      case "create" -> handleCreate(id, body);
      case "order" -> handleOrder(id, body);
      case "verify" -> handleVerify(id, body);
      case "level" -> handleLevel(id, body);
      case "store" -> handleStore(id, body);
      default -> createResponse(404, "error", "unknown action");
    };
  }

  private Response handleCreate(String id, JSONObject body) {
    setValue("stock:" + id, 1);
    setValue("session", "valid");
    return createResponse(200, "ok", true);
  }

  private Response handleOrder(String id, JSONObject body) {
    int level = callService("authproxy", id, "level", body).body().getInt("level");
    if (level < 1) {
      return createResponse(409, "error", "refused");
    }
    sleepMillis(300);
    return callService("authproxy", id, "store", createObject("level", level - 1));
  }

  private Response handleVerify(String id, JSONObject body) {
    return createResponse(200, "session", getValue("session"));
  }

  private Response handleLevel(String id, JSONObject body) {
    return createResponse(200, "level", getInt("stock:" + id));
  }

  private Response handleStore(String id, JSONObject body) {
    setValue("stock:" + id, body.getInt("level"));
    return createResponse(200, "ok", true);
  }
}
