package shop.set9;

import java.util.concurrent.Callable;
import shop.Context;
import shop.Flow;
import shop.Operations;

/** Forwards and repeats calls. */
public final class Calls {
  private static final int MAX_ATTEMPT_COUNT = 20;

  private Calls() {}

  /** Returns an action that passes its input to {@code operation}, and propagates a rejection. */
  public static Flow.Action forwardTo(String operation) {
    return context -> Operations.sendAmount(context, operation, context.amount);
  }

  /** Repeats {@code attempt} until it returns true, or rejects the request at the attempt limit. */
  public static void retryUntil(Context context, Callable<Boolean> attempt) throws Exception {
    for (int attemptCount = 1; !attempt.call(); attemptCount++) {
      context.require(attemptCount < MAX_ATTEMPT_COUNT, "too_many_attempts");
    }
  }
}
