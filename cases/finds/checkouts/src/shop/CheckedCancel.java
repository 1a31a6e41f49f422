package shop;

import static shop.Shop.*;

import java.util.*;

/**
 * As CancelOvertakes, but the cancellation reads the reservation first. With CONTROL, both steps
 * are Kafka messages.
 */
class CheckedCancel {
  CheckedCancel() {
    if (!CONTROL || !SERVICE.equals("inventory")) return;
    Kafka.startConsumer(
        "checkedcancel-reserve",
        event -> reserveUnit(new Request("", "", event.getString("sku"), event, null)));
    Kafka.startConsumer(
        "checkedcancel-cancel",
        event -> cancelReservation(new Request("", "", event.getString("sku"), event, null)));
  }

  Reply placeOrder(Request request) throws Exception {
    if (CONTROL) {
      Kafka.sendRecord(
          "checkedcancel-reserve", request.id(), request.body().put("sku", request.id()));
      sleepFor(500);
      Kafka.sendRecord("checkedcancel-cancel", request.id(), request.body());
      return createReply(409, "cancelled");
    }
    try {
      return sendRequest(
          "inventory", "/checkedcancel/reserveUnit/" + request.id(), request.body(), 500);
    } catch (java.net.http.HttpTimeoutException timeout) {
      callService("inventory", "cancelReservation", request);
      return createReply(409, "cancelled");
    }
  }

  Reply reserveUnit(Request request) throws Exception {
    sendRequest("provider", "/v1/query", request.body(), 5000);
    REDIS.decr("checkedcancel:stock:" + request.id());
    REDIS.set("checkedcancel:reservation:" + request.body().getString("order"), "reserved");
    return createReply(200, "reserved");
  }

  Reply cancelReservation(Request request) {
    if (REDIS.get("checkedcancel:reservation:" + request.body().getString("order")) != null) {
      REDIS.incr("checkedcancel:stock:" + request.id());
      REDIS.del("checkedcancel:reservation:" + request.body().getString("order"));
    }
    return createReply(200, "cancelled");
  }
}
