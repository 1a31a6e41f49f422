package shop;

import org.json.JSONObject;

/** A double charge. The provider's load balancer adds a random Base64 header to each reply. */
final class Base64Header extends Flow {
  @Override
  Response handleRequest(String action, String id, JSONObject body) {
    if (getValue("paid:" + id) != null) {
      return createResponse(409, "error", "refused");
    }
    sleepMillis(300);
    createCharge(id, body.getInt("amount"));
    setValue("paid:" + id, true);
    return createResponse(200, "ok", true);
  }
}
