package io.raceproof.agent.hook.guava;

import io.raceproof.agent.context.Joins;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Joins work where the result of a Guava future is consumed. */
final class GuavaFutureAdvice {
  private static final String FUTURE = "com.google.common.util.concurrent.AbstractFuture";

  private GuavaFutureAdvice() {}

  @Before(
      type = FUTURE,
      method = {"set(", "setException("})
  static void attachWork(@This Future<?> future) {
    if (!future.isDone()) {
      FutureCompletions.attachWork(future);
    }
  }

  @After(type = FUTURE, method = "get(")
  static void joinWork(@This Future<?> future, @Thrown @Nullable Throwable failure) {
    if (failure == null || failure instanceof ExecutionException) {
      Joins.join(future);
    }
  }
}
