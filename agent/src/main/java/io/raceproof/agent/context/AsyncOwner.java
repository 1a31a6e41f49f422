package io.raceproof.agent.context;

import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.batch.UnwatchedOperation;
import io.raceproof.protocol.event.CodeFrame;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides which trace, if any, a tree of {@link AsyncBranch}es works for. Thread-safe. */
final class AsyncOwner {
  private static final String LIBRARY = "asynchronous-work";

  /** Later work lies outside the analysis horizon of a request that has been answered. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** For this long, the operations of a tree that start-up code created may only seed a store. */
  private static final long START_UP_MICROS = TimeUnit.SECONDS.toMicros(3);

  /** Owns every branch past the limits of its parent or of the memory budget. */
  static final AsyncOwner OVERFLOW = new AsyncOwner(null, false);

  /** Null unless the tree is a detached part of another. */
  private final @Nullable AsyncOwner outer;

  /** Whether nothing waits for the tree, which may thus turn out to be a long-lived worker. */
  final boolean detached;

  private final long createdNanos = System.nanoTime();
  private final boolean createdAtStartUp = Tracer.isOnMainThread();
  private volatile long firstOperationMicros;
  private volatile @Nullable Task task;
  private volatile boolean unknown;
  private volatile boolean polling;

  /** A root's is replaced only before its first task, when its branches have no state. */
  private volatile Object lock = this;

  /** The activation that starts the tree, until that start returns. */
  volatile @Nullable Activation origin;

  /** The application frames of {@link #origin}. */
  volatile List<CodeFrame> callerFrames = List.of();

  AsyncOwner(@Nullable Task task, boolean detached) {
    setTask(task);
    this.detached = detached;
    outer = null;
  }

  /** Creates the owner of detached work inside {@code outer}. */
  AsyncOwner(AsyncOwner outer) {
    this.outer = outer;
    detached = true;
    callerFrames = outer.callerFrames;
  }

  /** Returns the task from which the tree descends, or null if the tree is outside any trace. */
  @Nullable Task getTask() {
    if (unknown) {
      return null;
    }
    return outer == null ? task : outer.getTask();
  }

  void setTask(@Nullable Task adopted) {
    if (adopted != null) {
      lock = adopted.scope.joins.getBranchLock();
    }
    task = adopted;
  }

  /** Returns the lock of the tree's branches. */
  Object getLock() {
    return getRoot().lock;
  }

  /** Returns 0 outside any trace. */
  long getTraceId() {
    Task current = getTask();
    return current == null ? 0 : current.getTraceId();
  }

  /** Declares that the tree works for requests, but that the agent cannot tell for which. */
  void markUnknown() {
    unknown = true;
  }

  /** Declares that the tree fetches messages, so that requests may cause its other operations. */
  void markPolling() {
    getRoot().polling = true;
  }

  boolean isUnknown() {
    return unknown || this == OVERFLOW || (outer != null && outer.isUnknown());
  }

  AsyncOwner getRoot() {
    return outer == null ? this : outer.getRoot();
  }

  /** Whether the entry has been answered, and the tree is over a minute old. */
  boolean hasExpired() {
    Task current = getTask();
    return current != null
        && current.scope.isDetached()
        && !AgentRuntime.getBackend().isReplay()
        && System.nanoTime() - createdNanos > MAX_AGE_NANOS;
  }

  /**
   * Returns whether an operation at {@code nowMicros} is a job's: nothing waits for the tree, and
   * it is past any start-up work. If requests feed the tree, only a store's command is one, so that
   * a callee starts a trace that a replay can run.
   */
  boolean admitBackgroundOperation(long nowMicros, boolean isCall) {
    AsyncOwner root = getRoot();
    if (!detached || root.polling) {
      return false;
    }
    if (isUnknown()) {
      return !isCall;
    }
    if (root.firstOperationMicros == 0) {
      root.firstOperationMicros = nowMicros;
    }
    return !root.createdAtStartUp
        || nowMicros - root.firstOperationMicros >= START_UP_MICROS
        || System.nanoTime() - root.createdNanos > MAX_AGE_NANOS;
  }

  /** Reports an operation that no replay can run, because the tree has no trace. */
  void countUnrecordedOperation() {
    Backend backend = AgentRuntime.getBackend();
    if (this == OVERFLOW) {
      backend.countUnwatched("agent", "operation past the limits of concurrent branches");
      backend.reportLoss(Gap.Cause.BUFFER_FULL);
    } else if (isUnknown() || getRoot().polling) {
      // It may repair or cause a race, so it raises an alert and voids a replay.
      backend.reportHookFailure(
          LIBRARY, UnwatchedOperation.NO_HOOK_PREFIX + "operation of an unknown request");
    } else if (detached) {
      backend.countUnwatched(LIBRARY, "operation of a background subscription");
    }
  }
}
