package shop;

import static shop.Shop.*;

import java.util.*;

/** A session that each request reads and touches, and daily statistics. */
class SharedSession extends Filtered {
  boolean admitRequest(Request request) {
    Map<String, String> session = REDIS.hgetAll("sharedsession:session:17");
    REDIS.hset(
        "sharedsession:session:17", "lastAccessedTime", Long.toString(System.currentTimeMillis()));
    REDIS.expire("sharedsession:session:17", 1800);
    REDIS.pfadd("sharedsession:visitors", request.id());
    REDIS.zincrby("sharedsession:popular", 1, request.id());
    return !session.containsKey("locked");
  }

  Reply addAmount(Request request) throws Exception {
    return super.addAmount(request);
  }

  Reply readTotal(Request request) throws Exception {
    return super.readTotal(request);
  }
}
