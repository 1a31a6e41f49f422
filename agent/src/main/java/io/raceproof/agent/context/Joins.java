package io.raceproof.agent.context;

import java.util.List;

/** Links futures, threads and latches to the work that a wait on them joins. Thread-safe. */
public final class Joins {
  private Joins() {}

  /** Does nothing outside a trace. {@code work} must not reference {@code handle}. */
  public static void attach(Object handle, Joinable work) {
    Task task = Tracer.getCurrentTask();
    if (task != null) {
      task.scope.joins.attachWork(handle, work);
    }
  }

  /** Makes a wait on {@code handle} also join all that {@code task} has done so far. */
  public static void attachRelease(Object handle, Task task) {
    int workCount = task.scope.joins.countWork(handle);
    if (workCount <= JoinTable.MAX_WORK_PER_HANDLE && AgentRuntime.getBackend().isEnabled()) {
      boolean fits = workCount < JoinTable.MAX_WORK_PER_HANDLE && task.canRelease();
      task.scope.joins.attachWork(handle, fits ? task.release() : Joinable.UNKNOWN);
    }
  }

  /** Returns the work that the trace of {@code task} has attached to {@code handle}. */
  public static List<Joinable> findWork(Task task, Object handle) {
    return task.scope.joins.findWork(handle);
  }

  /** Orders the current task, if any, after the work attached to {@code handle}. */
  public static void join(Object handle) {
    Task joiner = Tracer.getCurrentTask();
    if (joiner != null) {
      for (Joinable work : findWork(joiner, handle)) {
        work.joinInto(joiner);
      }
    }
  }
}
