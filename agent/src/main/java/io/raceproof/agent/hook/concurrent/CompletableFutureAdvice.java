package io.raceproof.agent.hook.concurrent;

import io.raceproof.agent.context.Joinable;
import io.raceproof.agent.context.Joins;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Field;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.This;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ScheduledExecutorService;

/** Runs each stage's function as a task forked where the stage was declared. */
final class CompletableFutureAdvice {
  private static final String FUTURE = "java.util.concurrent.CompletableFuture";

  private CompletableFutureAdvice() {}

  @Before(
      type = FUTURE,
      method = {"asyncSupplyStage", "asyncRunStage"},
      replaceArgument = 1)
  static Object wrapSource(@Argument(0) Object executor, @Argument(1) Object function) {
    return executor.getClass().getName().equals(FUTURE + "$DelayedExecutor")
        ? ScheduledJobs.wrapDelayedFunction(function)
        : Forked.wrapUnary(function);
  }

  @Before(
      type = FUTURE,
      method = {"uniApplyStage", "uniAcceptStage", "uniRunStage", "uniExceptionallyStage"},
      replaceArgument = 1)
  static Object wrapDependent(@This Object source, @Argument(1) Object function) {
    return Forked.wrapUnary(function, source);
  }

  @Before(
      type = FUTURE,
      method = {"uniComposeStage", "uniComposeExceptionallyStage"},
      replaceArgument = 1)
  static Object wrapComposition(@This Object source, @Argument(1) Object function) {
    Task task = Forked.forkFor(function);
    return task == null
        ? function
        : new Forked.Unary(function, new Stage(task, source).markComposing());
  }

  @Before(
      type = FUTURE,
      method = {"uniWhenCompleteStage", "uniHandleStage"},
      replaceArgument = 1)
  static Object wrapHandler(@This Object source, @Argument(1) Object function) {
    return Forked.wrapBinary(function, source);
  }

  @After(
      type = FUTURE,
      method = {
        "asyncSupplyStage",
        "asyncRunStage",
        "uniApplyStage",
        "uniAcceptStage",
        "uniRunStage",
        "uniExceptionallyStage",
        "uniComposeStage",
        "uniComposeExceptionallyStage",
        "uniWhenCompleteStage",
        "uniHandleStage"
      })
  static void attachStage(@Return Object future, @Argument(1) Object function) {
    Forked.attach(future, function);
  }

  @Before(
      type = FUTURE,
      method = {"biApplyStage", "biAcceptStage"},
      replaceArgument = 2)
  static Object wrapCombination(
      @This Object first, @Argument(1) Object second, @Argument(2) Object function) {
    return Forked.wrapBinary(function, first, second);
  }

  @Before(type = FUTURE, method = "biRunStage", replaceArgument = 2)
  static Object wrapAfterBoth(
      @This Object first, @Argument(1) Object second, @Argument(2) Object function) {
    return Forked.wrapUnary(function, first, second);
  }

  /** Either source may still be running, so neither is joined. */
  @Before(
      type = FUTURE,
      method = {"orApplyStage", "orAcceptStage", "orRunStage"},
      replaceArgument = 2)
  static Object wrapAfterEither(@Argument(2) Object function) {
    return Forked.wrapUnary(function);
  }

  @After(
      type = FUTURE,
      method = {
        "biApplyStage",
        "biAcceptStage",
        "biRunStage",
        "orApplyStage",
        "orAcceptStage",
        "orRunStage"
      })
  static void attachCombination(@Return Object future, @Argument(2) Object function) {
    Forked.attach(future, function);
  }

  @Before(type = FUTURE, method = "completeAsync", replaceArgument = 0)
  static Object wrapCompletion(@This Object future, @Argument(0) Object supplier) {
    Object wrapped = Forked.wrapUnary(supplier);
    Forked.attach(future, wrapped);
    return wrapped;
  }

  @After(type = FUTURE, method = "allOf")
  static void attachAll(@Return Object future, @Argument(0) Object[] sources) {
    Task task = Tracer.getCurrentTask();
    if (sources.length > 0 && task != null) {
      Joins.attach(future, Stage.combineFutures(task, sources));
    }
  }

  @After(type = FUTURE, method = "uniCopyStage")
  static void attachCopy(@Return Object copy, @Argument(0) Object source) {
    Task task = Tracer.getCurrentTask();
    if (task != null) {
      for (Joinable work : Joins.findWork(task, source)) {
        Joins.attach(copy, work);
      }
    }
  }

  /** A pool's queue and an application's executor must get the command itself. */
  @Before(type = FUTURE + "$DelayedExecutor", method = "execute", replaceArgument = 0)
  static Object wrapDelayed(@Field("executor") Object target, @Argument(0) Runnable command) {
    Object executor = Wrappers.unwrapExecutor(target);
    boolean hidesCommand =
        executor instanceof ForkJoinPool
            || executor instanceof ScheduledExecutorService
            || executor.getClass().getName().endsWith("ThreadPerTaskExecutor");
    if (hidesCommand && executor.getClass().getClassLoader() == null) {
      return Forked.wrapUnary(command);
    }
    ExecutorAdvice.forkCommand(command);
    return command;
  }
}
