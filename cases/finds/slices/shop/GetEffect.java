package shop;

import org.json.JSONObject;

/**
 * A real duplicate effect. The provider takes its charges by GET, which the configuration declares.
 */
final class GetEffect extends Flow {
  @Override
  Response handleRequest(String action, String id, JSONObject body) {
    return switch (action) {
      case "order" -> handleOrder(id, body);
      case "place" -> handlePlace(id, body);
      default -> createResponse(404, "error", "unknown action");
    };
  }

  private Response handleOrder(String id, JSONObject body) {
    return callInventory(id, "place", body);
  }

  private Response handlePlace(String id, JSONObject body) {
    String status = getValue("payment:" + body.getString("order"));
    if (status == null) {
      sleepMillis(300);
      String query = "?reference=" + name + ":" + id + "&amount=" + body.getInt("amount");
      status =
          sendRequest("GET", getUrl("provider") + "/v1/debits" + query, null)
              .body()
              .getString("status");
      setValue("payment:" + body.getString("order"), status);
    }
    return createResponse(200, "status", status);
  }
}
