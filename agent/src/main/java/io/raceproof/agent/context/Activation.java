package io.raceproof.agent.context;

import io.raceproof.protocol.event.Completion;
import org.jspecify.annotations.Nullable;

/**
 * One frame of a thread's stack of contexts: the extent of a handler, a submitted task or the
 * thread itself. Inside it, a loop's current iteration may override the frame's own task. Confined
 * to its thread.
 */
public final class Activation implements Resumption {
  final ThreadContext thread;
  final @Nullable Activation outer;
  final Kind kind;
  @Nullable Task ownTask;
  @Nullable Iteration iteration;
  @Nullable Invocation invocation;
  @Nullable JobRun jobRun;
  @Nullable PeekedElement peeked;

  /** Supplies the frame's task in place of {@link #ownTask}. */
  @Nullable AsyncContext context;

  @Nullable AsyncBranch resumedBranch;

  /** The job that records this frame's operations if {@link #context} has no request. */
  @Nullable RootTrace backgroundJob;

  /** Whether {@link #context} has all frames of a site, so that the stack need not be read. */
  boolean framesKnown;

  /** Whether a callback of {@link #context} has taken another request's value from a queue. */
  boolean hasForeignValue;

  /** The latest result of {@link AsyncContext#captureTrace}. */
  @Nullable AsyncContext capturedTrace;

  /** The frame's first task if a scheduled job forked it, until the worker waits for work. */
  @Nullable Task submittedTask;

  /** Whether {@link #iteration} handles an element that was drained from a queue. */
  boolean iterationDrained;

  /** The identity hash of the queue that last gave this worker an element, or 0. */
  int sourceQueueHash;

  /** Whether woven methods maintain {@link #invocation}. */
  boolean tracksInvocations = true;

  boolean forksSuppressed;
  int sleepCount;
  long sleptNanos;

  enum Kind {
    /** A handler or job run, which keeps its task to the end. */
    ENTRY,
    /** A thread or submitted task, which may turn out to be a long-lived loop. */
    WORKER,
    /** A library's internals, whose operations are not the application's. */
    SUPPRESSED
  }

  /**
   * One pass of a loop.
   *
   * @param trace null if {@code task} was handed over through a queue
   * @param job null unless an operation outside any trace started {@code trace}
   */
  record Iteration(Task task, @Nullable RootTrace trace, @Nullable ImplicitJob job) {}

  Activation(ThreadContext thread, @Nullable Activation outer, Kind kind, @Nullable Task task) {
    this.thread = thread;
    this.outer = outer;
    this.kind = kind;
    ownTask = task;
    submittedTask = task != null && task.scope.scheduledJobName != null ? task : null;
  }

  @Nullable Task getTask() {
    if (iteration != null) {
      return iteration.task;
    }
    return context == null ? ownTask : context.obtainTask();
  }

  @Nullable AsyncContext getContext() {
    return iteration == null ? context : null;
  }

  /** Returns 0 outside any trace. Unlike {@link #getTask}, it forks no task for a context. */
  long getTraceId() {
    if (iteration == null && context != null) {
      return context.getTraceId();
    }
    Task task = getTask();
    return task == null ? 0 : task.getTraceId();
  }

  void takePeekedTask() {
    if (peeked != null && getTask() == null) {
      peeked.takeTask(this);
    }
  }

  void endIteration() {
    Iteration ending = iteration;
    iteration = null;
    iterationDrained = false;
    peeked = null;
    if (ending != null && ending.trace != null) {
      ending.trace.end(Completion.REPLIED);
    } else if (ending != null) {
      ending.task.end();
    }
  }

  /** Ends the frame's own task and its iteration, leaving the frame outside any trace. */
  void leaveTrace() {
    endIteration();
    if (ownTask != null) {
      ownTask.end();
      ownTask = null;
    }
  }

  /** Restores the thread's previous context. It does not end the activated task. */
  @Override
  public void close() {
    if (outer != null) {
      thread.top = outer;
    }
    endIteration();
    if (backgroundJob != null) {
      backgroundJob.end(Completion.REPLIED);
    }
    if (resumedBranch != null) {
      AsyncContext.exitBranch(resumedBranch, this);
    }
  }
}
