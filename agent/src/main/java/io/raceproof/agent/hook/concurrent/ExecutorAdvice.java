package io.raceproof.agent.hook.concurrent;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.HandOffs;
import io.raceproof.agent.context.Joins;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.AtCall;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.State;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Carries tasks through pools. A pool's queue, hooks and rejection handler see the application's
 * own objects, so the forked task travels beside them.
 */
final class ExecutorAdvice {
  private static final String PACKAGE = "java.util.concurrent.";
  private static final String POOL = PACKAGE + "ThreadPoolExecutor";
  private static final String FORK_JOIN_TASK = "(Ljava/util/concurrent/ForkJoinTask;)";
  private static final HandOffs QUEUED = new HandOffs();
  private static final HandOffs SUBTASKS = new HandOffs();

  record Execution(Task task, Activation activation) {}

  private ExecutorAdvice() {}

  @Before(type = POOL, method = "execute")
  static void forkCommand(@Argument(0) Runnable command) {
    Task task = command instanceof FutureTask ? null : Forked.forkFor(command);
    if (task != null) {
      QUEUED.add(Wrappers.unwrapFunction(command), task);
    }
  }

  @Before(type = POOL, method = "reject")
  static void cancelCommand(@Argument(0) Runnable command) {
    QUEUED.cancel(Wrappers.unwrapFunction(command));
  }

  @AtCall(type = POOL, method = "runWorker", call = "run")
  static Runnable bindCommand(@This Runnable command) {
    Object submitted = QUEUED.isEmpty() ? null : Forked.findPropagated(command);
    return Forked.bind(command, submitted == null ? null : QUEUED.take(submitted));
  }

  @Before(type = PACKAGE + "ThreadPerTaskExecutor", method = "execute", replaceArgument = 0)
  static Object wrapUnqueuedCommand(@Argument(0) Runnable command) {
    return command instanceof FutureTask ? command : Forked.wrapUnary(command);
  }

  @Before(type = PACKAGE + "ForkJoinTask", method = "fork")
  static void forkSubtask(@This Object subtask) {
    boolean parallelStream = subtask.getClass().getName().startsWith("java.util.stream.");
    Task task = parallelStream ? Tracer.forkCurrentTask() : Forked.forkFor(subtask);
    if (task != null) {
      Joins.attach(subtask, task);
      SUBTASKS.add(subtask, task);
    }
  }

  @Before(
      type = PACKAGE + "ForkJoinPool",
      method = {"execute" + FORK_JOIN_TASK, "submit" + FORK_JOIN_TASK, "invoke" + FORK_JOIN_TASK})
  static void forkSubmittedTask(@Argument(0) Object subtask) {
    forkSubtask(subtask);
  }

  @After(type = PACKAGE + "ForkJoinPool", method = "invoke")
  static void joinInvokedTask(@Argument(0) Object subtask) {
    Joins.join(subtask);
  }

  @Before(
      type = {PACKAGE + "RecursiveTask", PACKAGE + "RecursiveAction", PACKAGE + "CountedCompleter"},
      method = "exec")
  static @Nullable Execution enterSubtask(@This Object subtask) {
    Task task = SUBTASKS.take(subtask);
    return task == null ? null : new Execution(task, Tracer.activateWorker(task));
  }

  @After(
      type = {PACKAGE + "RecursiveTask", PACKAGE + "RecursiveAction", PACKAGE + "CountedCompleter"},
      method = "exec")
  static void exitSubtask(
      @State @Nullable Execution execution, @Thrown @Nullable Throwable failure) {
    if (execution != null) {
      execution.activation.close();
      execution.task.end();
    }
  }
}
