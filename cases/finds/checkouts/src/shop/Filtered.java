package shop;

import static shop.Shop.*;

import java.util.*;

/**
 * A wallet with a lost update and an order with a double charge, behind the filter of a subclass.
 * CONTROL omits the filter.
 */
class Filtered {
  boolean admitRequest(Request request) throws Exception {
    return true;
  }

  Reply addAmount(Request request) throws Exception {
    if (!CONTROL && !admitRequest(request)) return createReply(429, "slow down");
    long balance = Long.parseLong(REDIS.get(request.flow() + ":wallet:" + request.id()));
    sleepFor(300);
    REDIS.set(
        request.flow() + ":wallet:" + request.id(), Long.toString(balance + request.getAmount()));
    return createReply(200, "added");
  }

  Reply readTotal(Request request) throws Exception {
    if (!CONTROL && !admitRequest(request)) return createReply(429, "slow down");
    return createReply(200, REDIS.get(request.flow() + ":wallet:" + request.id()));
  }
}
