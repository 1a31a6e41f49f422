package io.raceproof.agent.context;

import io.raceproof.agent.memory.SampledAccount;
import io.raceproof.protocol.clock.StepPath;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * One sequence of callbacks that any thread may resume. It runs as a series of tasks, its
 * <em>segments</em>. A segment is forked on first use, so that a framework's internal branches take
 * no step, and it ends whenever the branch hands a result to another. Results are joined on first
 * use too, so that a branch which starts late stays concurrent with siblings that have ended.
 *
 * <p>Thread-safe. All branches that can join each other share {@link AsyncOwner#getLock}, because a
 * branch forks from its ancestors and may join any other through a future, so their locks could
 * have no order. A branch that has never had a segment or a result takes no lock.
 */
final class AsyncBranch implements SampledAccount.Member {
  /** Below {@code Task.MAX_FORK_DEPTH}, so that the tasks which a branch submits can fork too. */
  private static final int MAX_DEPTH = 48;

  /** Further results are not joined, and make the branch's labels inexact. */
  private static final int MAX_PENDING_COUNT = 256;

  /** Bounds the memory of branches that have no task, and so no share of the budget. */
  private static final int MAX_OPEN_CHILD_COUNT = 4096;

  private static final int CLOSED = 1;
  private static final int TERMINATED = 2;
  private static final AtomicIntegerFieldUpdater<AsyncBranch> END_STATE =
      AtomicIntegerFieldUpdater.newUpdater(AsyncBranch.class, "endState");
  private static final AtomicIntegerFieldUpdater<AsyncBranch> OPEN_CHILD_COUNT =
      AtomicIntegerFieldUpdater.newUpdater(AsyncBranch.class, "openChildCount");

  final AsyncOwner owner;
  final @Nullable AsyncBranch parent;
  private final int depth;

  /** How many of the parent's results this branch follows. */
  private volatile long inheritedResultCount;

  private @Nullable Task segment;

  /** Whether {@link #segment} is the owner's task, whose end is not this branch's to decide. */
  private boolean borrowed;

  private @Nullable Joinable previousWork;
  private @Nullable StepPath releasedPath;
  private @Nullable Deque<Joinable> pendingResults;
  private volatile long resultCount;
  private volatile int openChildCount;

  /** 0, {@link #CLOSED} or {@link #TERMINATED}. It only grows. */
  private volatile int endState;

  /** Whether the branch has ever had a segment or a result. */
  private volatile boolean used;

  /** Creates a root, whose segments fork from the task of {@code owner}. */
  AsyncBranch(AsyncOwner owner) {
    this(owner, null, 0);
  }

  private AsyncBranch(AsyncOwner owner, @Nullable AsyncBranch parent, long inheritedResultCount) {
    this.owner = owner;
    this.parent = parent;
    if (inheritedResultCount != 0) {
      this.inheritedResultCount = inheritedResultCount;
    }
    depth = parent == null ? 0 : parent.depth + 1;
  }

  /** Returns a concurrent branch that follows this one's work so far, or null past a limit. */
  @Nullable AsyncBranch createChild(AsyncOwner childOwner) {
    if (depth >= MAX_DEPTH
        || openChildCount >= MAX_OPEN_CHILD_COUNT
        || owner == AsyncOwner.OVERFLOW) {
      return null;
    }
    OPEN_CHILD_COUNT.incrementAndGet(this);
    return new AsyncBranch(childOwner, this, resultCount);
  }

  /** Runs the branch as {@code task} until the segment ends. */
  void borrowTask(Task task) {
    synchronized (owner.getLock()) {
      used = true;
      segment = task;
      borrowed = true;
    }
  }

  void returnBorrowedTask() {
    if (used) {
      synchronized (owner.getLock()) {
        if (borrowed) {
          endSegment();
        }
      }
    }
  }

  /** Returns null if no request owns the branch, or if recording is off. */
  @Nullable Task obtainTask() {
    if (owner.getTask() == null) {
      return null;
    }
    synchronized (owner.getLock()) {
      return obtainSegment(resultCount);
    }
  }

  /** Makes the next use of this branch follow {@code result}. */
  void addResult(Joinable result) {
    synchronized (owner.getLock()) {
      if (pendingResults == null) {
        used = true;
        pendingResults = new ArrayDeque<>(2);
      }
      if (pendingResults.size() <= MAX_PENDING_COUNT) {
        pendingResults.add(pendingResults.size() < MAX_PENDING_COUNT ? result : Joinable.UNKNOWN);
        resultCount = resultCount + 1;
      }
    }
  }

  /** Returns all work so far, or null if there is none. Later work does not precede its joiner. */
  @Nullable Joinable releaseWork() {
    return used ? releaseUsedWork() : null;
  }

  private @Nullable Joinable releaseUsedWork() {
    synchronized (owner.getLock()) {
      Task task = pendingResults == null || pendingResults.isEmpty() ? segment : obtainTask();
      if (task != null && borrowed) {
        if (!task.getNextStepPath().equals(releasedPath)) {
          previousWork = releaseTask(task);
          releasedPath = task.getNextStepPath();
        }
      } else {
        endSegment();
      }
      return previousWork;
    }
  }

  /** As {@link #releaseWork}, for a task that goes on running. */
  static @Nullable Joinable releaseTask(Task task) {
    if (!task.hasOperations()) {
      return null;
    }
    return task.canRelease() ? task.release() : Joinable.UNKNOWN;
  }

  boolean runsAs(@Nullable Task task) {
    synchronized (owner.getLock()) {
      return borrowed && segment == task;
    }
  }

  /** Whether {@code source} or {@code sourceTask} is what this branch's segments fork from. */
  boolean forksFrom(@Nullable AsyncBranch source, @Nullable Task sourceTask) {
    return parent == null ? source == null && sourceTask == owner.getTask() : source == parent;
  }

  /** Makes the next segment follow all work of the parent. Returns false if a segment is open. */
  boolean tryFollowParent() {
    if (!used && (parent == null || inheritedResultCount == parent.resultCount)) {
      return true;
    }
    synchronized (owner.getLock()) {
      if (segment == null && parent != null) {
        inheritedResultCount = parent.resultCount;
      }
      return segment == null;
    }
  }

  /** A borrowed task's thread knows nothing of this branch, and so cannot join them itself. */
  void joinResultsIfBorrowed() {
    synchronized (owner.getLock()) {
      if (borrowed) {
        var unused = obtainTask();
      }
    }
  }

  /** Declares that no signal will end a later segment, which thus lasts for one activation. */
  void terminate() {
    if (endState != TERMINATED && END_STATE.getAndSet(this, TERMINATED) == 0) {
      leaveParent();
    }
  }

  /** Stops counting this branch against its parent's limit. Idempotent. */
  void markClosed() {
    if (END_STATE.compareAndSet(this, 0, CLOSED)) {
      leaveParent();
    }
  }

  @Override
  public boolean hasEnded() {
    return endState != 0;
  }

  void endSegmentIfTerminated() {
    if (endState == TERMINATED) {
      endSegment();
    }
  }

  void endSegment() {
    if (used) {
      synchronized (owner.getLock()) {
        Task task = segment;
        segment = null;
        if (task != null && !borrowed) {
          task.end();
          previousWork = task;
        }
        borrowed = false;
      }
    }
  }

  private void leaveParent() {
    if (parent != null) {
      OPEN_CHILD_COUNT.decrementAndGet(parent);
    }
  }

  /** Joins the first {@code joinedCount} results that the branch has ever received. */
  private @Nullable Task obtainSegment(long joinedCount) {
    if (segment == null) {
      used = true;
      segment = parent == null ? forkTask(owner.getTask()) : parent.forkChild(inheritedResultCount);
      if (segment != null && previousWork != null) {
        previousWork.joinInto(segment);
      }
    }
    Task task = segment;
    Deque<Joinable> pending = pendingResults;
    while (task != null
        && pending != null
        && !pending.isEmpty()
        && resultCount - pending.size() < joinedCount) {
      pending.remove().joinInto(task);
    }
    return task;
  }

  private @Nullable Task forkChild(long joinedCount) {
    Task child = forkTask(obtainSegment(joinedCount));
    endSegmentIfTerminated();
    return child;
  }

  private static @Nullable Task forkTask(@Nullable Task task) {
    Task forked =
        task != null && task.canFork() && AgentRuntime.getBackend().isEnabled()
            ? task.fork()
            : null;
    if (forked != null) {
      // A subscription may never receive another signal.
      forked.markConditional();
    }
    return forked;
  }
}
