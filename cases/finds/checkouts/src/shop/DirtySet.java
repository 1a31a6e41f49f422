package shop;

import static shop.Shop.*;

import java.util.*;

/**
 * Stale for good: a job evicts the products of a dirty set before a slow page fills the cache. With
 * CONTROL, no job runs.
 */
class DirtySet {
  DirtySet() {
    if (!CONTROL) scheduleJob(500, this::evictPrices);
  }

  Reply readPrice(Request request) {
    String price = REDIS.get("dirtyset:price:" + request.id());
    if (price == null) {
      price = REDIS.get("dirtyset:source:" + request.id());
      sleepFor(1200);
      REDIS.setex("dirtyset:price:" + request.id(), 3600, price);
    }
    return createReply(200, price);
  }

  Reply updatePrice(Request request) {
    REDIS.set("dirtyset:source:" + request.id(), Long.toString(request.getAmount()));
    REDIS.del("dirtyset:price:" + request.id());
    REDIS.sadd("dirtyset:dirty", request.id());
    return createReply(200, "updated");
  }

  void evictPrices() {
    for (String sku : REDIS.spop("dirtyset:dirty", 100)) REDIS.del("dirtyset:price:" + sku);
  }
}
