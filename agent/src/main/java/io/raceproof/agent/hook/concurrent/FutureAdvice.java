package io.raceproof.agent.hook.concurrent;

import io.raceproof.agent.context.Joins;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Forks a task for each submitted function, and joins it where its result is consumed. */
final class FutureAdvice {
  private static final String FUTURE_TASK = "java.util.concurrent.FutureTask";
  private static final String FORK_JOIN_TASK = "java.util.concurrent.ForkJoinTask";

  private FutureAdvice() {}

  @Before(
      type = {
        FUTURE_TASK,
        FORK_JOIN_TASK + "$AdaptedCallable",
        FORK_JOIN_TASK + "$AdaptedRunnable",
        FORK_JOIN_TASK + "$AdaptedRunnableAction",
        FORK_JOIN_TASK + "$AdaptedInterruptibleCallable",
        FORK_JOIN_TASK + "$AdaptedInterruptibleRunnable",
        FORK_JOIN_TASK + "$RunnableExecuteAction"
      },
      method = "<init>",
      replaceArgument = 0)
  static Object wrapFunction(@Argument(0) Object function) {
    return Forked.wrapUnary(function);
  }

  @After(
      type = {
        FUTURE_TASK,
        FORK_JOIN_TASK + "$AdaptedCallable",
        FORK_JOIN_TASK + "$AdaptedRunnable",
        FORK_JOIN_TASK + "$AdaptedRunnableAction",
        FORK_JOIN_TASK + "$AdaptedInterruptibleCallable",
        FORK_JOIN_TASK + "$AdaptedInterruptibleRunnable"
      },
      method = "<init>")
  static void attachFunction(@This Object future, @Argument(0) Object function) {
    Forked.attach(future, function);
  }

  @After(
      type = {FUTURE_TASK, FORK_JOIN_TASK, "java.util.concurrent.CompletableFuture"},
      method = {"get", "join", "getNow", "resultNow"})
  static void joinFuture(@This Future<?> future, @Thrown @Nullable Throwable failure) {
    boolean timedOut =
        failure instanceof TimeoutException
            || (failure != null && failure.getCause() instanceof TimeoutException);
    if (!timedOut && Tracer.getCurrentTask() != null && future.isDone() && !future.isCancelled()) {
      Joins.join(future);
    }
  }

  @After(
      type = {
        "java.util.concurrent.AbstractExecutorService",
        "java.util.concurrent.ForkJoinPool",
        "java.util.concurrent.ThreadPerTaskExecutor"
      },
      method = "invokeAll")
  static void joinAll(@Return List<Future<?>> futures) {
    for (Future<?> future : futures) {
      joinFuture(future, null);
    }
  }
}
