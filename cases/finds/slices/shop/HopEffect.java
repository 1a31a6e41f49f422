package shop;

import org.json.JSONObject;

/**
 * A real double charge. The hop charges the card, and passes on the reply of the service that
 * records it.
 */
final class HopEffect extends Flow {
  @Override
  Response handleRequest(String action, String id, JSONObject body) {
    return switch (action) {
      case "create" -> handleCreate(id, body);
      case "order" -> handleOrder(id, body);
      case "record" -> handleRecord(id, body);
      default -> createResponse(404, "error", "unknown action");
    };
  }

  private Response handleCreate(String id, JSONObject body) {
    setValue("status:" + id, "pending");
    return createResponse(200, "ok", true);
  }

  private Response handleOrder(String id, JSONObject body) {
    if (getValue("status:" + id).equals("pending")) {
      sleepMillis(300);
      callService("charger", id, "record", body);
    }
    return createResponse(200, "ok", true);
  }

  private Response handleRecord(String id, JSONObject body) {
    setValue("status:" + id, "paid");
    return createResponse(200, "ok", true);
  }
}
