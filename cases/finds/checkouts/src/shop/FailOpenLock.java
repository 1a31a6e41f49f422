package shop;

import static shop.Shop.*;

import java.util.*;

/** A double charge behind a lock that fails open after three attempts. */
class FailOpenLock {
  Reply payOrder(Request request) throws Exception {
    boolean isLocked = false;
    for (int attempt = 0; attempt < 3 && !isLocked; attempt++) {
      isLocked =
          REDIS.set(
                  "failopenlock:lock:" + request.id(),
                  "1",
                  redis.clients.jedis.params.SetParams.setParams().nx().ex(30))
              != null;
      if (!isLocked) sleepFor(20);
    }
    try {
      if (REDIS.exists("failopenlock:paid:" + request.id())) return createReply(200, "paid");
      sleepFor(400);
      postCharge("failopenlock-" + request.id(), request.getAmount());
      REDIS.set("failopenlock:paid:" + request.id(), "yes");
      return createReply(200, "paid");
    } finally {
      if (isLocked) REDIS.del("failopenlock:lock:" + request.id());
    }
  }
}
