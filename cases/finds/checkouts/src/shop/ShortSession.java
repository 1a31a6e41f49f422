package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/**
 * Lost update of a checkout's total, which expires in 45 s and which submitOrder sends to a
 * charging consumer. With CONTROL, submitOrder charges.
 */
class ShortSession {
  ShortSession() {
    Kafka.startConsumer(
        "shortsession", event -> postCharge(event.getString("order"), event.getLong("amount")));
  }

  Reply openSession(Request request) {
    return createReply(200, REDIS.setex("shortsession:total:" + request.id(), 45, "100"));
  }

  Reply addAmount(Request request) throws Exception {
    long total = Long.parseLong(REDIS.get("shortsession:total:" + request.id()));
    sleepFor(300);
    REDIS.set(
        "shortsession:total:" + request.id(),
        Long.toString(total + request.getAmount()),
        redis.clients.jedis.params.SetParams.setParams().keepTtl());
    return createReply(200, "added");
  }

  Reply submitOrder(Request request) throws Exception {
    String total = REDIS.get("shortsession:total:" + request.id());
    if (total == null) return createReply(410, "expired");
    if (CONTROL) postCharge("shortsession-" + request.id(), Long.parseLong(total));
    else
      Kafka.sendRecord(
          "shortsession",
          request.id(),
          new JSONObject()
              .put("order", "shortsession-" + request.id())
              .put("amount", Long.parseLong(total)));
    return createReply(202, "submitted");
  }
}
