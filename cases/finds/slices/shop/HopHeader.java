package shop;

import org.json.JSONObject;

/**
 * A real double charge. Only the header Idempotent-Replayed tells the caller that the order exists.
 */
final class HopHeader extends Flow {
  @Override
  Response handleRequest(String action, String id, JSONObject body) {
    return switch (action) {
      case "order" -> handleOrder(id, body);
      case "register" -> handleRegister(id, body);
      default -> createResponse(404, "error", "unknown action");
    };
  }

  private Response handleOrder(String id, JSONObject body) {
    Response order = callService("proxy", id, "register", body);
    if (order.headers().get("Idempotent-Replayed").equals("false")) {
      createCharge(id, body.getInt("amount"));
    }
    return order;
  }

  private Response handleRegister(String id, JSONObject body) {
    boolean isReplayed = getValue("order:" + body.getString("order")) != null;
    if (!isReplayed) {
      sleepMillis(300);
      setValue("order:" + body.getString("order"), "placed");
    }
    return createResponse(200, "status", "placed")
        .withHeader("Idempotent-Replayed", "" + isReplayed);
  }
}
