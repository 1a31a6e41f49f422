package shop;

import static shop.Shop.*;

import java.util.*;

/**
 * A retry with a circuit breaker overlaps the attempt that timed out, and both pass the callee's
 * check.
 */
class RetryCharge {
  final io.github.resilience4j.retry.Retry retry =
      io.github.resilience4j.retry.Retry.ofDefaults("payments");
  final io.github.resilience4j.circuitbreaker.CircuitBreaker breaker =
      io.github.resilience4j.circuitbreaker.CircuitBreaker.ofDefaults("payments");

  Reply payOrder(Request request) throws Exception {
    return retry.executeCallable(
        breaker.decorateCallable(
            () ->
                sendRequest(
                    "inventory", "/retrycharge/chargeOnce/" + request.id(), request.body(), 600)));
  }

  Reply chargeOnce(Request request) throws Exception {
    if (REDIS.exists("retrycharge:paid:" + request.id())) return createReply(200, "paid");
    postCharge("retrycharge-" + request.id(), request.getAmount());
    REDIS.set("retrycharge:paid:" + request.id(), "yes");
    return createReply(200, "paid");
  }
}
