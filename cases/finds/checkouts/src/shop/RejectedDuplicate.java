package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/**
 * Correct: the provider rejects a duplicate with status 200 and a transaction of its own. With
 * CONTROL, the rejection has no id.
 */
class RejectedDuplicate {
  Reply payOrder(Request request) throws Exception {
    if (REDIS.exists("rejectedduplicate:paid:" + request.id()))
      return createReply(200, "succeeded");
    sleepFor(300);
    Reply reply =
        sendRequest(
            "provider",
            "/v1/transactions",
            new JSONObject().put("order", "rejectedduplicate-" + request.id()).put("amount", 2500),
            5000);
    String status = new JSONObject(reply.body()).getString("status");
    if (!status.equals("succeeded")) return createReply(402, status);
    REDIS.set("rejectedduplicate:paid:" + request.id(), "yes");
    return createReply(200, status);
  }
}
