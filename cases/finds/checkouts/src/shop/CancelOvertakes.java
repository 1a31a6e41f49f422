package shop;

import static shop.Shop.*;

import java.util.*;

/**
 * A saga's cancellation overtakes the reservation that timed out, so the unit stays reserved. With
 * CONTROL, both steps are Kafka messages.
 */
class CancelOvertakes {
  CancelOvertakes() {
    if (!CONTROL || !SERVICE.equals("inventory")) return;
    Kafka.startConsumer(
        "cancelovertakes-reserve",
        event -> reserveUnit(new Request("", "", event.getString("sku"), event, null)));
    Kafka.startConsumer(
        "cancelovertakes-cancel",
        event -> cancelReservation(new Request("", "", event.getString("sku"), event, null)));
  }

  Reply placeOrder(Request request) throws Exception {
    if (CONTROL) {
      Kafka.sendRecord(
          "cancelovertakes-reserve", request.id(), request.body().put("sku", request.id()));
      sleepFor(500);
      Kafka.sendRecord("cancelovertakes-cancel", request.id(), request.body());
      return createReply(409, "cancelled");
    }
    try {
      return sendRequest(
          "inventory", "/cancelovertakes/reserveUnit/" + request.id(), request.body(), 500);
    } catch (java.net.http.HttpTimeoutException timeout) {
      callService("inventory", "cancelReservation", request);
      return createReply(409, "cancelled");
    }
  }

  Reply reserveUnit(Request request) throws Exception {
    sendRequest("provider", "/v1/query", request.body(), 5000);
    REDIS.set("cancelovertakes:reservation:" + request.body().getString("order"), "reserved");
    REDIS.decr("cancelovertakes:stock:" + request.id());
    return createReply(200, "reserved");
  }

  Reply cancelReservation(Request request) {
    if (REDIS.del("cancelovertakes:reservation:" + request.body().getString("order")) == 1)
      REDIS.incr("cancelovertakes:stock:" + request.id());
    return createReply(200, "cancelled");
  }
}
