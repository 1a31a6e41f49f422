package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/**
 * After a timeout, the fallback queues the payment, and its consumer overlaps the first attempt.
 */
class HedgedCharge {
  final java.util.concurrent.ExecutorService pool =
      java.util.concurrent.Executors.newCachedThreadPool();

  Reply payOrder(Request request) throws Exception {
    java.util.concurrent.Future<Reply> attempt =
        pool.submit(() -> callService("inventory", "chargeOnce", request));
    try {
      return attempt.get(600, java.util.concurrent.TimeUnit.MILLISECONDS);
    } catch (java.util.concurrent.TimeoutException timeout) {
      Kafka.sendRecord("hedgedcharge", request.id(), new JSONObject().put("id", request.id()));
      return createReply(202, "queued");
    }
  }

  HedgedCharge() {
    if (SERVICE.equals("inventory"))
      Kafka.startConsumer(
          "hedgedcharge",
          event -> chargeOnce(new Request("", "", event.getString("id"), event, null)));
  }

  Reply chargeOnce(Request request) throws Exception {
    if (REDIS.exists("hedgedcharge:paid:" + request.id())) return createReply(200, "paid");
    postCharge("hedgedcharge-" + request.id(), 2500);
    REDIS.set("hedgedcharge:paid:" + request.id(), "yes");
    return createReply(200, "paid");
  }
}
