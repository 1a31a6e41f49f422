package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/**
 * A slow duplicate adds an order to the set of due charges again, after the job has removed it.
 * With CONTROL, the set is a list.
 */
class DueSet {
  DueSet() {
    scheduleJob(500, this::chargeOrders);
  }

  Reply payOrder(Request request) throws Exception {
    if (REDIS.exists("dueset:paid:" + request.id())) return createReply(200, "paid");
    sendRequest("provider", "/v1/query", new JSONObject().put("order", request.id()), 5000);
    REDIS.set("dueset:paid:" + request.id(), "yes");
    if (CONTROL) REDIS.rpush("dueset:due", request.id());
    else REDIS.sadd("dueset:due", request.id());
    return createReply(200, "paid");
  }

  void chargeOrders() throws Exception {
    String order = CONTROL ? REDIS.lpop("dueset:due") : REDIS.spop("dueset:due");
    if (order != null) postCharge("dueset-" + order, 2500);
  }
}
