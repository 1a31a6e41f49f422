package shop;

import static shop.Shop.*;

import java.util.*;

/** A double charge whose idempotency key is the order's next attempt number. */
class AttemptKey {
  Reply payOrder(Request request) throws Exception {
    if (REDIS.exists("attemptkey:paid:" + request.id())) return createReply(200, "paid");
    sleepFor(300);
    postCharge(
        "attemptkey-" + request.id(),
        request.getAmount(),
        "Idempotency-Key",
        "order-" + request.id() + "-" + REDIS.incr("attemptkey:attempts:" + request.id()));
    REDIS.set("attemptkey:paid:" + request.id(), "yes");
    return createReply(200, "paid");
  }
}
