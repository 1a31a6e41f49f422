package shop;

import static shop.Shop.*;

import java.util.*;

/** A fixed window of one second for all clients. */
class FixedWindow extends Filtered {
  boolean admitRequest(Request request) {
    String key = "fixedwindow:limit:" + System.currentTimeMillis() / 1000;
    long count = REDIS.incr(key);
    if (count == 1) REDIS.expire(key, 2);
    return count <= 500;
  }

  Reply addAmount(Request request) throws Exception {
    return super.addAmount(request);
  }

  Reply readTotal(Request request) throws Exception {
    return super.readTotal(request);
  }
}
