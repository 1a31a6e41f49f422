package shop;

import org.json.JSONObject;

/**
 * A real double shipment. The sibling ignores the Idempotency-Key header, and queues one shipment
 * per call.
 */
final class Shipment extends Flow {
  @Override
  Response handleRequest(String action, String id, JSONObject body) {
    return switch (action) {
      case "create" -> handleCreate(id, body);
      case "order" -> handleOrder(id, body);
      case "ship" -> handleShip(id, body);
      case "release" -> handleRelease(id, body);
      default -> createResponse(404, "error", "unknown action");
    };
  }

  private Response handleCreate(String id, JSONObject body) {
    setValue("status:" + id, "paid");
    return createResponse(200, "ok", true);
  }

  private Response handleOrder(String id, JSONObject body) {
    if (callInventory(id, "release", body).body().getBoolean("released")) {
      sendRequest(
          "POST",
          getUrl("payments") + "/" + name + "/" + id + "/ship",
          body,
          "Idempotency-Key",
          body.getString("order"));
    }
    return createResponse(200, "ok", true);
  }

  private Response handleShip(String id, JSONObject body) {
    REDIS.rpush(toKey("shipments:" + id), body.getString("order"));
    return createResponse(200, "ok", true);
  }

  private Response handleRelease(String id, JSONObject body) {
    boolean isPaid = getValue("status:" + id).equals("paid");
    if (isPaid) {
      sleepMillis(300);
      setValue("status:" + id, "released");
    }
    return createResponse(200, "released", isPaid);
  }
}
