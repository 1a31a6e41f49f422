package io.raceproof.agent.context;

import io.raceproof.agent.context.Activation.Iteration;
import io.raceproof.agent.context.Activation.Kind;
import org.jspecify.annotations.Nullable;

/** Divides the calling thread's work into iterations, at the points where a loop waits. */
public final class Loops {
  /** A forked task that has slept this often and this long is a background loop, not a retry. */
  private static final int LOOP_SLEEP_COUNT = 3;

  private static final long LOOP_SLEEP_NANOS = 10_000_000_000L;

  private Loops() {}

  /** Returns whether the sleep is part of a trace, as opposed to a background loop's pause. */
  public static boolean beginSleep(long nanos) {
    Activation top = ThreadContext.peekTop();
    if (top.iteration == null) {
      markLongLivedWorker();
    }
    if (top.peeked != null && AgentRuntime.getBackend().isReplay()) {
      // A replay never ends a sleep that is outside its run.
      top.takePeekedTask();
    }
    if (top.iteration != null && top.iteration.job() != null) {
      return top.iteration.job().pause();
    }
    if (top.iteration == null && top.ownTask != null && !Tracer.isInsideEntry()) {
      top.sleptNanos += Math.min(nanos, LOOP_SLEEP_NANOS);
      if (++top.sleepCount >= LOOP_SLEEP_COUNT && top.sleptNanos >= LOOP_SLEEP_NANOS) {
        top.leaveTrace();
      }
    }
    return top.getTask() != null;
  }

  /**
   * As {@link #beginSleep}, for a timed wait that a signal may end at once. Its timeout says
   * nothing about how long a forked task lives, so only an implicit job pauses.
   */
  public static boolean beginTimedWait() {
    Activation top = ThreadContext.peekTop();
    return (top.iteration != null && top.iteration.job() != null)
        ? top.iteration.job().pause()
        : top.getTask() != null;
  }

  /** Whether this thread runs a pass of code that no entry or scheduler has started. */
  public static boolean isInsideImplicitJob() {
    Iteration iteration = ThreadContext.peekTop().iteration;
    return iteration != null && iteration.job() != null;
  }

  /** Ends the iteration of the element that this thread drained last. */
  public static void beginDrain() {
    Activation top = ThreadContext.peekTop();
    if (top.iterationDrained) {
      if (top.jobRun != null && top.iteration != null) {
        top.jobRun.endElement(top.iteration.task());
      }
      top.endIteration();
    }
  }

  /**
   * Whether a drained batch is all of a worker's next work. It is not if it adds to an element that
   * the worker has just taken.
   */
  public static boolean isAwaitingBatch() {
    Activation top = ThreadContext.peekTop();
    if (top.jobRun != null) {
      return top.iteration == null && top.jobRun.isWorker();
    }
    return isQueueWorker(top)
        && !Tracer.isInsideEntry()
        && (top.iteration == null || top.iteration.job() != null);
  }

  /** As {@link #receiveElement}, for a batch's only element. */
  public static void receiveDrainedElement(@Nullable Task handedOver) {
    receiveElement(handedOver);
    Activation top = ThreadContext.peekTop();
    top.iterationDrained = handedOver != null && top.getTask() != null;
  }

  /**
   * Notes that this thread waits for an element, or has found none. If a job's task takes one
   * afterwards, it is a long-lived worker, which needs no further run of that job.
   */
  public static void markLongLivedWorker() {
    Activation top = ThreadContext.peekTop();
    if (top.submittedTask != null) {
      top.submittedTask = null;
    }
  }

  /** Remembers a worker's {@code queue}, whose empty table may be removed before the next wait. */
  public static void setSourceQueue(Object queue) {
    Activation top = ThreadContext.peekTop();
    if (top.getTask() != null) {
      top.sourceQueueHash = System.identityHashCode(queue);
    }
  }

  public static boolean isSourceQueue(Object queue) {
    int hash = ThreadContext.peekTop().sourceQueueHash;
    return hash != 0 && hash == System.identityHashCode(queue);
  }

  /** Ends the iteration of a worker that is about to block on an empty in-process queue. */
  public static void beginQueueWait() {
    Activation top = ThreadContext.peekTop();
    if (top.peeked != null && top.peeked.isAwaitingRemoval()) {
      return;
    }
    if (isQueueWorker(top)) {
      top.endIteration();
    } else if (top.jobRun != null && top.iteration != null && top.iteration.trace() == null) {
      top.jobRun.endElement(top.iteration.task());
      top.endIteration();
    }
  }

  /** Starts a worker's iteration for an element that was queued with {@code handedOver}. */
  public static void receiveElement(@Nullable Task handedOver) {
    Activation top = ThreadContext.peekTop();
    if (isQueueWorker(top) && !keepsOwnTask(top, handedOver)) {
      Tracer.endIteration();
      if (handedOver != null) {
        String jobName =
            top.submittedTask == null ? null : JobRun.findSubmittingJob(top.submittedTask);
        if (jobName != null && !handedOver.isJob()) {
          handedOver.addWorkerJob(jobName);
        }
        ThreadContext.getCurrent().top.iteration = new Iteration(handedOver, null, null);
      }
    } else if (handedOver != null && !tryContinueInJob(top, handedOver)) {
      handedOver.end();
      Tracer.join(handedOver);
    }
  }

  private static boolean tryContinueInJob(Activation top, Task handedOver) {
    JobRun run = top.jobRun;
    if (run == null || top.iteration != null || handedOver.isJob() || !run.isWorker()) {
      return false;
    }
    handedOver.addWorkerJob(run.name);
    top.iteration = new Iteration(handedOver, null, null);
    return true;
  }

  /** A task of an open request stays in it, unless another open request has queued the element. */
  private static boolean keepsOwnTask(Activation top, @Nullable Task handedOver) {
    return top.iteration == null
        && Tracer.isInsideEntry()
        && (handedOver == null || handedOver.scope.isDetached());
  }

  private static boolean isQueueWorker(Activation top) {
    boolean inDelivery =
        top.iteration != null && top.iteration.trace() != null && top.iteration.job() == null;
    return top.kind == Kind.WORKER && !inDelivery;
  }
}
