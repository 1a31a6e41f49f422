package shop;

import static shop.Shop.*;

import java.util.*;

/**
 * Double charge by a proxy without the agent that retries after 600 ms and forwards the baggage.
 */
class ProxyRetry {
  Reply payOrder(Request request) throws Exception {
    return callService("feed", "forwardPayment", request);
  }

  Reply forwardPayment(Request request) throws Exception {
    String path = "/proxyretry/chargeOnce/" + request.id(),
        baggage = request.headers().getFirst("baggage");
    try {
      return sendRequest("inventory", path, request.body(), 600, "baggage", baggage);
    } catch (java.net.http.HttpTimeoutException timeout) {
      return sendRequest("inventory", path, request.body(), 5000, "baggage", baggage);
    }
  }

  Reply chargeOnce(Request request) throws Exception {
    if (REDIS.exists("proxyretry:paid:" + request.id())) return createReply(200, "paid");
    postCharge("proxyretry-" + request.id(), request.getAmount());
    REDIS.set("proxyretry:paid:" + request.id(), "yes");
    return createReply(200, "paid");
  }
}
