package shop;

import static shop.Shop.*;

import java.util.*;

/** A sliding window in a sorted set. */
class SlidingWindow extends Filtered {
  boolean admitRequest(Request request) {
    long now = System.currentTimeMillis();
    REDIS.zremrangeByScore("slidingwindow:limit", 0, now - 1000);
    if (REDIS.zcard("slidingwindow:limit") >= 500) return false;
    REDIS.zadd("slidingwindow:limit", now, UUID.randomUUID().toString());
    REDIS.expire("slidingwindow:limit", 2);
    return true;
  }

  Reply addAmount(Request request) throws Exception {
    return super.addAmount(request);
  }

  Reply readTotal(Request request) throws Exception {
    return super.readTotal(request);
  }
}
