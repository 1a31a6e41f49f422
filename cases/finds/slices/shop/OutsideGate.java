package shop;

import org.json.JSONObject;

/**
 * Correct. The stock check is advisory. A service without the agent admits one buyer, and the other
 * is told so with status 200.
 */
final class OutsideGate extends Flow {
  private boolean tryClaim(String id, String user) {
    return CONTROL
        ? REDIS.setnx(toKey("buyer:" + id), user) == 1
        : sendRequest("POST", getUrl("provider") + "/v1/claims/" + id, createObject("user", user))
                .status()
            == 200;
  }

  @Override
  Response handleRequest(String action, String id, JSONObject body) {
    return switch (action) {
      case "create" -> handleCreate(id, body);
      case "order" -> handleOrder(id, body);
      case "reserve" -> handleReserve(id, body);
      default -> createResponse(404, "error", "unknown action");
    };
  }

  private Response handleCreate(String id, JSONObject body) {
    setValue("stock:" + id, 1);
    return createResponse(200, "ok", true);
  }

  private Response handleOrder(String id, JSONObject body) {
    if (callInventory(id, "reserve", body).status() != 200) {
      return createResponse(409, "error", "refused");
    }
    return createResponse(200, "result", tryClaim(id, body.getString("user")) ? "sold" : "taken");
  }

  private Response handleReserve(String id, JSONObject body) {
    int stock = getInt("stock:" + id);
    if (stock < 1) {
      return createResponse(409, "error", "refused");
    }
    sleepMillis(300);
    setValue("stock:" + id, stock - 1);
    return createResponse(200, "ok", true);
  }
}
