package io.raceproof.agent.context;

import io.raceproof.agent.memory.MemoryAccount.Reservation;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.clock.TaskClock;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.WorkerJobFrames;
import io.raceproof.redaction.Redactor;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One sequential unit of work inside a trace: an entry's handler, or work forked from it. It runs
 * on one thread at a time, but its replies and its response may arrive on others. Thread-safe.
 */
public final class Task implements Joinable {

  /** A task that resubmits itself leaves its trace at this depth below the entry. */
  private static final int MAX_FORK_DEPTH = 64;

  /** Each release deepens a task's path. Past this depth below the entry, joiners are inexact. */
  private static final int MAX_RELEASE_DEPTH = 64;

  /** A task with its clock, its reservation and the wrapper of its function. */
  private static final long TASK_BYTES = 384;

  final EntryScope scope;
  final TaskClock clock;
  private final @Nullable Reservation reservation;

  /** The number of forks between the entry's task and this one. */
  private final int forkDepth;

  private @Nullable ConsumedValues values;
  private @Nullable DeferredActions deferredActions;
  private boolean conditional;
  private boolean awaited;
  private boolean memoryReleased;
  private volatile boolean hasOperations;

  // The three lists are immutable. The end of this task, or its hand-off, publishes them.
  private List<Release> releases = List.of();

  /** Joined work outside this task's branch, which this task's joiners join too. */
  private List<Release> outerJoins = List.of();

  /** The jobs that took this task or an ancestor from a queue, innermost first. */
  private List<CodeFrame> workerJobFrames = List.of();

  private volatile boolean ended;
  private volatile @Nullable Object backendState;

  Task(EntryScope scope, TaskClock clock) {
    this(scope, clock, 0);
  }

  private Task(EntryScope scope, TaskClock clock, int forkDepth) {
    this.forkDepth = forkDepth;
    this.scope = scope;
    this.clock = clock;
    scope.memory.addTask();
    awaited = forkDepth > 0;
    if (awaited) {
      scope.unfinishedWork.addTask();
    }
    reservation =
        scope.memory.reserveBytes(this, TASK_BYTES + (long) Long.BYTES * clock.getBranch().depth());
  }

  public long getTraceId() {
    return scope.traceId;
  }

  /** Returns the prefix of this task's steps and VALUES event. {@link #release} extends it. */
  public StepPath getPath() {
    return clock.getBranch();
  }

  /** Whether the task's entry is a job run. */
  public boolean isJob() {
    return scope.getSite().endpoint().startsWith(RootTrace.JOB_ENDPOINT_PREFIX);
  }

  public StepPath getEntryPath() {
    return scope.entryPath;
  }

  public StepPath getNextStepPath() {
    return clock.peekLabel().path();
  }

  public Redactor getRedactor() {
    return scope.getRedactor();
  }

  public @Nullable Object getBackendState() {
    return backendState;
  }

  public void setBackendState(Object state) {
    backendState = state;
  }

  /** Replaces the inferred path in an HTTP entry's endpoint with the framework's first route. */
  public void nameRoute(String route) {
    scope.nameRoute(route);
  }

  /** Orders the entry's task after this one's work so far, which resumes a suspended entry. */
  public void releaseToEntry() {
    Task entryTask = scope.entryTask;
    if (entryTask != null && entryTask != this) {
      (canRelease() ? release() : Joinable.UNKNOWN).joinInto(entryTask);
    }
  }

  /**
   * Runs {@code action} once both this task and its entry's task have ended. Running the result
   * cancels it.
   */
  public Runnable deferUntilEnd(Runnable action) {
    DeferredActions.Action deferred = new DeferredActions.Action(action);
    deferAction(deferred);
    return deferred::cancel;
  }

  private void deferAction(DeferredActions.Action action) {
    synchronized (this) {
      if (!ended) {
        deferredActions = deferredActions == null ? new DeferredActions() : deferredActions;
        deferredActions.addAction(action);
        return;
      }
    }
    Task entryTask = scope.entryTask;
    if (entryTask == null || entryTask == this) {
      action.run();
    } else {
      entryTask.deferAction(action);
    }
  }

  public CheckedKeys getCheckedKeys() {
    return scope.getCheckedKeys();
  }

  /** Whether the entry, a caller or a callee that has replied has listed keys by a pattern. */
  public boolean hasListedKeys() {
    return scope.keysListed;
  }

  public void markKeysListed() {
    scope.keysListed = true;
  }

  /** Whether any task of the entry has acquired a lock and not released it. */
  public boolean holdsLock() {
    return scope.holdsLock();
  }

  public void acquireLock(String key) {
    scope.setLockHeld(key, true);
  }

  /** Does nothing if the lock {@code key} is not held. */
  public void releaseLock(String key) {
    scope.setLockHeld(key, false);
  }

  /** Takes a step that starts a concurrent task. Returns null past the memory budget. */
  @Nullable Task fork() {
    markOperation();
    Task forked = new Task(scope, clock.forkClock(), forkDepth + 1).skipEntryStep();
    if (forked.reservation == null) {
      forked.discard();
      return null;
    }
    forked.workerJobFrames = workerJobFrames;
    return forked;
  }

  void addWorkerJob(String jobName) {
    workerJobFrames =
        Stream.concat(Stream.of(WorkerJobFrames.createFrame(jobName)), workerJobFrames.stream())
            .distinct()
            .toList();
  }

  Site appendWorkerJobFrames(Site site) {
    return workerJobFrames.isEmpty()
        ? site
        : Site.of(
            site.service(),
            site.endpoint(),
            Stream.concat(site.frames().stream(), workerJobFrames.stream()).toList());
  }

  private void markOperation() {
    if (!hasOperations) {
      hasOperations = true;
    }
  }

  boolean hasOperations() {
    return hasOperations;
  }

  /** Takes the step of a command or, if it {@code forks}, of a call. */
  Label beginOperation(boolean forks) {
    markOperation();
    JobRun.observeOperation(this);
    return forks ? clock.forkBranch() : clock.nextLabel();
  }

  /**
   * Declares that the task may never run, as after a stage that fails or a timer that is cancelled.
   */
  public synchronized void markConditional() {
    if (!conditional && !memoryReleased) {
      conditional = true;
      scope.memory.markTaskConditional();
      stopAwaiting();
    }
  }

  /** Lets no candidate wait for the end of this task. Idempotent. */
  public synchronized void stopAwaiting() {
    if (awaited) {
      awaited = false;
      scope.unfinishedWork.removeWork();
    }
  }

  /** Returns the task's memory to the budget, without making it joinable. Idempotent. */
  void discard() {
    synchronized (this) {
      if (memoryReleased) {
        return;
      }
      memoryReleased = true;
      stopAwaiting();
    }
    EntryMemory.releaseBytes(reservation);
    scope.memory.removeTask(conditional, this == scope.entryTask);
  }

  /** Returns all work so far, for a joiner that does not wait for this task's end. */
  public synchronized Joinable release() {
    closeBranch(clock.getBranch(), clock.releaseLabel());
    List<Release> released = new ArrayList<>(outerJoins);
    released.addAll(releases);
    return joiner -> joinAll(released, joiner);
  }

  /** Emits the consumed values and makes the task joinable. Idempotent. */
  public void end() {
    Label last;
    synchronized (this) {
      if (ended) {
        return;
      }
      last = clock.nextLabel();
      closeBranch(clock.getBranch(), last);
      ended = true;
    }
    if (this == scope.entryTask) {
      scope.unfinishedWork.endEntryTask(last);
    }
    if (deferredActions != null) {
      deferredActions.getActions().forEach(this::deferAction);
      deferredActions = null;
    }
    discard();
  }

  @Override
  public void joinInto(Task joiner) {
    if (ended) {
      joinAll(outerJoins, joiner);
      joinAll(releases, joiner);
    }
  }

  boolean canFork() {
    return forkDepth < MAX_FORK_DEPTH;
  }

  boolean canRelease() {
    return getPath().depth() - getEntryPath().depth() < MAX_RELEASE_DEPTH;
  }

  /** Step 0 of a branch is reserved for an entry. */
  Task skipEntryStep() {
    clock.nextLabel();
    return this;
  }

  /** Returns a label on the task's first branch that follows all work so far. */
  synchronized Label detachLabel() {
    closeBranch(clock.getBranch(), clock.detachLabel());
    Label latest = releases.get(releases.size() - 1).last();
    return new Label(releases.get(0).last().path(), latest.unjoined(), latest.inexact());
  }

  void joinRelease(Release release) {
    StepPath branch = release.branch();
    // Work without operations passes on only the order of its fork.
    boolean addsOrder =
        release.hasOperations() || !new Label(branch, List.of(), false).precedes(clock.peekLabel());
    if (addsOrder) {
      markOperation();
    }
    if (!clock.joinBranch(branch, release.last())) {
      Label label = clock.nextLabel();
      if (addsOrder) {
        ByteWriter writer = new ByteWriter(32);
        release.last().writeTo(writer);
        emitRuntimeEvent(EventKind.JOIN, label, EventContent.ofRuntimeRecord(writer.toBytes()));
      }
    } else if (this != scope.entryTask
        && !branch.isInside(clock.getBranch())
        && outerJoins.size() < Label.MAX_UNJOINED_COUNT) {
      outerJoins = appendRelease(outerJoins, release);
    }
  }

  /** Records a clock or random value, and returns the value that the application must see. */
  long consumeValue(ConsumedValue.Source source, int callerHash, long realValue) {
    Backend backend = AgentRuntime.getBackend();
    long value =
        backend.isReplay() ? backend.supplyValue(this, source, callerHash, realValue) : realValue;
    synchronized (this) {
      long addedBytes = ConsumedValues.getNextReservationBytes(values);
      if (addedBytes == 0 || tryAddBytes(addedBytes)) {
        values = ConsumedValues.appendValue(values, new ConsumedValue(source, callerHash, value));
      }
    }
    return value;
  }

  /** Returns false past the budget, or after the task's end. */
  boolean tryAddBytes(long bytes) {
    return reservation != null && reservation.tryAddBytes(bytes);
  }

  private static void joinAll(List<Release> released, Task joiner) {
    for (Release release : released) {
      release.joinInto(joiner);
    }
  }

  /** The values take the branch's last step, so that consuming them shifts no other step. */
  private void closeBranch(StepPath branch, Label last) {
    releases = appendRelease(releases, new Release(scope.traceId, branch, last, hasOperations));
    if (values != null) {
      emitRuntimeEvent(EventKind.VALUES, last, values);
      values = null;
    }
  }

  private static List<Release> appendRelease(List<Release> list, Release release) {
    if (list.size() <= 1) {
      return list.isEmpty() ? List.of(release) : List.of(list.get(0), release);
    }
    List<Release> extended = new ArrayList<>(list);
    extended.add(release);
    return List.copyOf(extended);
  }

  private void emitRuntimeEvent(EventKind kind, Label label, ContentSource content) {
    Step step = Step.start(scope, label, scope.getSite());
    step.emitEvent(kind, step.startMicros(), content);
  }
}
