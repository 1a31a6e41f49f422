package shop;

import static shop.Shop.*;

import java.util.*;

/** Stale for good: the second eviction comes after 100 ms, before a slow page fills the cache. */
class EarlyTimer {
  final java.util.concurrent.ScheduledExecutorService timer =
      java.util.concurrent.Executors.newSingleThreadScheduledExecutor();

  Reply readPrice(Request request) {
    String price = REDIS.get("earlytimer:price:" + request.id());
    if (price == null) {
      price = REDIS.get("earlytimer:source:" + request.id());
      sleepFor(1200);
      REDIS.setex("earlytimer:price:" + request.id(), 3600, price);
    }
    return createReply(200, price);
  }

  Reply updatePrice(Request request) {
    REDIS.set("earlytimer:source:" + request.id(), Long.toString(request.getAmount()));
    REDIS.del("earlytimer:price:" + request.id());
    timer.schedule(
        () -> REDIS.del("earlytimer:price:" + request.id()),
        100,
        java.util.concurrent.TimeUnit.MILLISECONDS);
    return createReply(200, "updated");
  }
}
