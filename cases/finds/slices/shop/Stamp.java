package shop;

import org.json.JSONObject;

/**
 * A real ordering bug. An older modification time replaces a newer one, against a declared
 * invariant.
 */
final class Stamp extends Flow {
  @Override
  Response handleRequest(String action, String id, JSONObject body) {
    return switch (action) {
      case "order" -> handleOrder(id, body);
      case "touch" -> handleTouch(id, body);
      default -> createResponse(404, "error", "unknown action");
    };
  }

  private Response handleOrder(String id, JSONObject body) {
    long modified = System.currentTimeMillis();
    callInventory(id, "touch", createObject("modified", modified, "amount", body.getInt("amount")));
    return createResponse(200, "modified", modified);
  }

  private Response handleTouch(String id, JSONObject body) {
    sleepMillis(body.getInt("amount") == 70 ? 600 : 0);
    setValue("modified:" + id, body.getLong("modified"));
    return createResponse(200, "ok", true);
  }
}
