package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/**
 * Correct: the duplicate charge of two clicks is refunded by the provider's webhook, which names
 * the order. With CONTROL, the refund names the charge.
 */
class WebhookRefund {
  Reply payOrder(Request request) throws Exception {
    if (REDIS.exists("webhookrefund:paid:" + request.id())) return createReply(200, "paid");
    sleepFor(300);
    postCharge("webhookrefund-" + request.id(), request.getAmount());
    REDIS.set("webhookrefund:paid:" + request.id(), "yes");
    return createReply(200, "paid");
  }

  Reply recordCharge(Request request) throws Exception {
    if (REDIS.setnx("webhookrefund:charge:" + request.id(), request.body().getString("charge"))
        == 0)
      sendRequest(
          "provider",
          "/v1/refunds",
          CONTROL
              ? request.body()
              : new JSONObject().put("order", "webhookrefund-" + request.id()).put("amount", 2500),
          5000);
    return createReply(200, "recorded");
  }
}
