package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/** A saga's refund overtakes the charge that timed out, so a cancelled order stays charged. */
class VoidOvertakes {
  Reply placeOrder(Request request) throws Exception {
    try {
      return sendRequest(
          "inventory", "/voidovertakes/reserveUnit/" + request.id(), request.body(), 500);
    } catch (java.net.http.HttpTimeoutException timeout) {
      callService("inventory", "cancelReservation", request);
      return createReply(409, "cancelled");
    }
  }

  Reply reserveUnit(Request request) throws Exception {
    if (REDIS.exists("voidovertakes:charge:" + request.id())) return createReply(200, "paid");
    REDIS.set(
        "voidovertakes:charge:" + request.id(), postCharge("voidovertakes-" + request.id(), 2500));
    return createReply(200, "paid");
  }

  Reply cancelReservation(Request request) throws Exception {
    String charge = REDIS.getDel("voidovertakes:charge:" + request.id());
    if (charge != null)
      sendRequest("provider", "/v1/refunds", new JSONObject().put("charge", charge), 5000);
    return createReply(200, "cancelled");
  }
}
