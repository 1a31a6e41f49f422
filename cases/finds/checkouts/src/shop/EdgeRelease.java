package shop;

import static shop.Shop.*;

import java.util.*;

/**
 * Correct: a gateway without the agent releases a unit whose reservation left less than zero. With
 * CONTROL, the service does.
 */
class EdgeRelease {
  Reply reserveUnit(Request request) {
    if (Long.parseLong(REDIS.get("edgerelease:available:" + request.id())) < 1)
      return createReply(409, "sold out");
    sleepFor(300);
    long remaining = REDIS.decr("edgerelease:available:" + request.id());
    if (CONTROL && remaining < 0) return createReply(409, releaseUnit(request).status());
    return createReply(200, remaining);
  }

  Reply releaseUnit(Request request) {
    return createReply(200, REDIS.incr("edgerelease:available:" + request.id()));
  }
}
