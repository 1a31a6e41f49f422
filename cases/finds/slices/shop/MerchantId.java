package shop;

import org.json.JSONObject;

/** A double charge. Each reply has its own payment_id, and all have one merchant_id. */
final class MerchantId extends Flow {
  @Override
  Response handleRequest(String action, String id, JSONObject body) {
    return switch (action) {
      case "order" -> callInventory(id, "pay", body);
      case "pay" -> handlePay(id, body);
      default -> createResponse(404, "error", "unknown action");
    };
  }

  private Response handlePay(String id, JSONObject body) {
    if (getValue("paid:" + id) != null) {
      return createResponse(409, "error", "refused");
    }
    sleepMillis(300);
    sendRequest(
        "POST",
        getUrl("provider") + "/v1/payments",
        createObject("reference", name + ":" + id, "amount", body.getInt("amount")));
    setValue("paid:" + id, true);
    return createResponse(200, "ok", true);
  }
}
