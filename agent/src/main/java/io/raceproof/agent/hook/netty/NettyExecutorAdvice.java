package io.raceproof.agent.hook.netty;

import io.raceproof.agent.context.HandOffs;
import io.raceproof.agent.context.Joins;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.hook.concurrent.Forked;
import io.raceproof.agent.hook.concurrent.ScheduledJobs;
import io.raceproof.agent.site.CodeOwner;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Carries the application's tasks through a {@code DefaultEventExecutor}. Event loops are left
 * alone, since a replay would block their I/O.
 */
final class NettyExecutorAdvice {
  private static final String PACKAGE = "io.netty.util.concurrent.";
  private static final String EXECUTOR = PACKAGE + "SingleThreadEventExecutor";
  private static final String PROMISE = PACKAGE + "DefaultPromise";
  private static final HandOffs QUEUED = new HandOffs();

  /** Hides that {@code forked} is also a {@code Callable}, which Netty would prefer. */
  private record ForkedRunnable(Runnable forked) implements Runnable {
    @Override
    public void run() {
      forked.run();
    }

    @Override
    public String toString() {
      return forked.toString();
    }
  }

  private NettyExecutorAdvice() {}

  @Before(
      type = PACKAGE + "AbstractEventExecutor",
      method = "newTaskFor(Ljava/util/concurrent/Callable;",
      replaceArgument = 0)
  static Object wrapCallable(@This Object executor, @Argument(0) Object function) {
    return isFollowed(executor, function) ? Forked.wrapUnary(function) : function;
  }

  @Before(
      type = PACKAGE + "AbstractEventExecutor",
      method = "newTaskFor(Ljava/lang/Runnable;",
      replaceArgument = 0)
  static Object wrapRunnable(@This Object executor, @Argument(0) Object function) {
    Object wrapped = function instanceof Callable ? function : wrapCallable(executor, function);
    return wrapped == function ? function : new ForkedRunnable((Runnable) wrapped);
  }

  @After(type = PACKAGE + "AbstractEventExecutor", method = "newTaskFor(")
  static void attachFunction(@Argument(0) Object function, @Return Object future) {
    Forked.attach(future, function instanceof ForkedRunnable runnable ? runnable.forked : function);
  }

  @Before(
      type = PACKAGE + "AbstractScheduledEventExecutor",
      method = {"scheduleAtFixedRate(", "scheduleWithFixedDelay("},
      replaceArgument = 0)
  static @Nullable Runnable wrapPeriodic(
      @This Object executor, @Argument(0) @Nullable Runnable body) {
    return body != null && !(body instanceof Callable) && isFollowed(executor, body)
        ? ScheduledJobs.wrapJob(body, true)
        : body;
  }

  @Before(type = EXECUTOR, method = "execute(Ljava/lang/Runnable;)")
  static void forkCommand(@This Object executor, @Argument(0) @Nullable Object command) {
    if (command != null && !(command instanceof FutureTask) && isFollowed(executor, command)) {
      Task task = Forked.forkFor(command);
      if (task != null) {
        QUEUED.add(command, task);
      }
    }
  }

  @After(type = EXECUTOR, method = "execute(Ljava/lang/Runnable;)")
  static void cancelCommand(
      @Argument(0) @Nullable Object command, @Thrown @Nullable Throwable failure) {
    if (failure != null && command != null) {
      QUEUED.cancel(command);
    }
  }

  /** A {@code DefaultEventExecutor} is final, and does nothing with the result but run it. */
  @After(type = EXECUTOR, method = "takeTask(")
  static @Nullable Runnable bindCommand(@This Object executor, @Return @Nullable Runnable command) {
    Task task = command != null && isDefaultExecutor(executor) ? QUEUED.take(command) : null;
    return command == null || task == null ? command : Forked.bind(command, task);
  }

  @After(
      type = {PROMISE, PACKAGE + "AbstractFuture"},
      method = {"get(", "await()", "awaitUninterruptibly()"})
  static void joinFuture(@This Object future, @Thrown @Nullable Throwable failure) {
    if (failure == null || failure instanceof ExecutionException) {
      Joins.join(future);
    }
  }

  private static boolean isFollowed(Object executor, @Nullable Object function) {
    return function != null
        && isDefaultExecutor(executor)
        && CodeOwner.classify(function.getClass()) == CodeOwner.APPLICATION;
  }

  private static boolean isDefaultExecutor(Object executor) {
    return executor.getClass().getName().equals(PACKAGE + "DefaultEventExecutor");
  }
}
