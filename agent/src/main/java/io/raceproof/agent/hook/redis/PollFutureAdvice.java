package io.raceproof.agent.hook.redis;

import io.raceproof.agent.weave.Advice.After;

/** Starts a delivery when a consumer's thread has waited for an asynchronous client's poll. */
final class PollFutureAdvice {
  private PollFutureAdvice() {}

  @After(
      type = "java.util.concurrent.CompletableFuture",
      method = {"get(", "join("})
  static void startDelivery() {
    PollCall.startPendingDelivery();
  }
}
