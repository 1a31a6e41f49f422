package shop;

import static shop.Shop.*;

import java.util.*;

/** Correct: a timer evicts the cache again after 10 s. With CONTROL, after 2 s. */
class TimerEvict {
  final java.util.concurrent.ScheduledExecutorService timer =
      java.util.concurrent.Executors.newSingleThreadScheduledExecutor();

  Reply readPrice(Request request) {
    String price = REDIS.get("timerevict:price:" + request.id());
    if (price == null) {
      price = REDIS.get("timerevict:source:" + request.id());
      sleepFor(400);
      REDIS.setex("timerevict:price:" + request.id(), 3600, price);
    }
    return createReply(200, price);
  }

  Reply updatePrice(Request request) {
    REDIS.set("timerevict:source:" + request.id(), Long.toString(request.getAmount()));
    REDIS.del("timerevict:price:" + request.id());
    timer.schedule(
        () -> REDIS.del("timerevict:price:" + request.id()),
        CONTROL ? 2 : 10,
        java.util.concurrent.TimeUnit.SECONDS);
    return createReply(200, "updated");
  }
}
