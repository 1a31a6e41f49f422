package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/**
 * Correct: as RejectedDuplicate, but the order is marked before the call, and the client gets the
 * provider's status.
 */
class ForwardedRejection {
  Reply payOrder(Request request) throws Exception {
    if (REDIS.exists("forwardedrejection:submitted:" + request.id()))
      return createReply(200, "submitted");
    sleepFor(300);
    REDIS.set("forwardedrejection:submitted:" + request.id(), "yes");
    Reply reply =
        sendRequest(
            "provider",
            "/v1/transactions",
            new JSONObject().put("order", "forwardedrejection-" + request.id()).put("amount", 2500),
            5000);
    return createReply(200, new JSONObject(reply.body()).getString("status"));
  }
}
