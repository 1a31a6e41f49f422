package shop;

import static shop.Shop.*;

import java.util.*;

/** A double charge whose commands a job takes from a Redis stream. */
class BatchedCharge {
  BatchedCharge() {
    scheduleJob(1500, this::chargeBatch);
  }

  Reply payOrder(Request request) throws Exception {
    if (REDIS.exists("batchedcharge:paid:" + request.id())) return createReply(200, "paid");
    sleepFor(300);
    REDIS.xadd(
        "batchedcharge:commands",
        redis.clients.jedis.params.XAddParams.xAddParams().maxLen(1000).approximateTrimming(),
        Map.of("order", request.id()));
    REDIS.set("batchedcharge:paid:" + request.id(), "yes");
    return createReply(200, "paid");
  }

  void chargeBatch() throws Exception {
    for (var entry : REDIS.xrange("batchedcharge:commands", "-", "+")) {
      postCharge("batchedcharge-" + entry.getFields().get("order"), 2500);
      REDIS.xdel("batchedcharge:commands", entry.getID());
    }
  }
}
