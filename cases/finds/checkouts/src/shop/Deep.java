package shop;

import static shop.Shop.*;

import java.util.*;

/**
 * Passes a request from the gateway through checkout to orders. The gateway has a rate limiter and
 * a session, and each service has counters.
 */
class Deep {
  static final Filtered LIMITER = new TokenBucket(), SESSION = new SharedSession();

  /** Returns null in the service `orders`, which handles the request. */
  static Reply forwardRequest(Request request) throws Exception {
    REDIS.incr("metrics:" + SERVICE);
    if (SERVICE.equals("gateway")
        && !(LIMITER.admitRequest(request) && SESSION.admitRequest(request)))
      return createReply(429, "slow down");
    if (SERVICE.equals("checkout")) callService("pricing", "readFee", request);
    return SERVICE.equals("orders")
        ? null
        : callService(SERVICE.equals("gateway") ? "checkout" : "orders", request.action(), request);
  }

  static Reply loadFee() {
    String fee = REDIS.get("fees:standard");
    if (fee == null) REDIS.setex("fees:standard", 5, fee = "499");
    return createReply(200, fee);
  }
}
