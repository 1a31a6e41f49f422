package io.raceproof.agent.context;

import io.raceproof.agent.context.Activation.Kind;
import io.raceproof.agent.memory.SampledAccount;
import io.raceproof.agent.site.CallbackFrames;
import io.raceproof.agent.site.FrameLists;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Site;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The position of a callback in its request: its branch, and the application frames that declared
 * it. A hook captures the context where a callback is registered, and resumes it wherever the
 * callback runs. Attribution therefore never depends on the thread that delivers a signal.
 * Immutable.
 */
public final class AsyncContext implements SampledAccount.Member, Resumption {
  /** Stands for every context past a limit. Each of its operations leaves a gap. */
  public static final AsyncContext OVERFLOW =
      new AsyncContext(new AsyncBranch(AsyncOwner.OVERFLOW), List.of(), null);

  /** A context and its declaration. */
  private static final int FRAMES_BYTES = 48;

  /** A branch with its owner and its first context. */
  private static final int BRANCH_BYTES = 128;

  private final AsyncBranch branch;

  /** Innermost first. */
  private final List<CodeFrame> frames;

  /** The object that contributed the first of {@link #frames}. */
  private final @Nullable Object declaration;

  private AsyncContext(AsyncBranch branch, List<CodeFrame> frames, @Nullable Object declaration) {
    this.branch = branch;
    this.frames = frames;
    this.declaration = declaration;
  }

  /** Returns the context that the calling thread has resumed, if any. */
  public static @Nullable AsyncContext getCurrent() {
    return ThreadContext.peekTop().getContext();
  }

  /** Returns a context that runs as an entry's {@code task} until it is {@link #terminate}d. */
  public static AsyncContext createForEntry(Task task) {
    AsyncContext context = createRoot(new AsyncOwner(task, false));
    context.branch.borrowTask(task);
    return context;
  }

  /**
   * Returns a context for work that the calling thread starts and then blocks on. Outside any other
   * context, it runs as that thread's task.
   */
  public static AsyncContext createAwaited() {
    AsyncContext current = getCurrent();
    if (current != null && current.getTraceId() != 0) {
      return current.forkBranch().addCallerFrames();
    }
    AsyncContext context = createOnThread(false);
    context.captureCallerFrames();
    return context;
  }

  /** Returns a context for work that the calling thread starts and does not wait for. */
  public static AsyncContext createDetached() {
    AsyncContext current = getCurrent();
    return current == null ? admitBranch(createOnThread(true), null) : current.forkDetached();
  }

  /**
   * Returns a context from which later work for the calling thread's trace can fork, or null
   * outside any trace, during start-up, and in a callback that holds another request's value.
   */
  public static @Nullable AsyncContext captureTrace() {
    Activation top = ThreadContext.peekTop();
    AsyncContext current = top.getContext();
    if (current != null) {
      return current.getTraceId() == 0
              || top.hasForeignValue
              || Tracer.isStartingUp(current.branch.owner.getRoot().origin)
          ? null
          : current;
    }
    Task task = top.getTask();
    if (task == null || Tracer.isStartingUp(top)) {
      return null;
    }
    AsyncContext captured = top.capturedTrace;
    if (captured == null || captured.branch.owner.getTask() != task || captured.hasExpired()) {
      captured = createRoot(new AsyncOwner(task, false));
      top.capturedTrace = captured;
    }
    return captured;
  }

  /** As {@link #createDetached}, for work that never runs as the calling thread's task. */
  public static AsyncContext forkCurrent() {
    AsyncContext current = getCurrent();
    AsyncContext trace = current != null && current.getTraceId() == 0 ? current : captureTrace();
    AsyncContext forked =
        trace == null
            ? admitBranch(createRoot(new AsyncOwner(null, true)), null)
            : trace.forkDetached();
    return forked.inheritForeignValue();
  }

  /** Identifies the calling thread's uninterrupted run of callbacks. Null outside any context. */
  public static @Nullable Object getCurrentRun() {
    Activation outermost = null;
    for (Activation frame = ThreadContext.peekTop();
        frame != null && frame.context != null;
        frame = frame.outer) {
      outermost = frame;
    }
    return outermost;
  }

  /** Returns 0 outside any trace. */
  public long getTraceId() {
    return branch.owner.getTraceId();
  }

  public boolean isDetached() {
    return branch.owner.detached;
  }

  /** Whether the context belongs to a request that has not been answered. */
  public boolean hasOpenRequest() {
    Task task = branch.owner.getTask();
    return task != null && !task.scope.isDetached();
  }

  public boolean hasExpired() {
    return branch.owner.hasExpired();
  }

  @Override
  public boolean hasEnded() {
    return branch.hasEnded();
  }

  /** One branch may pass through any number of short-lived contexts. */
  @Override
  public boolean isProbablyAlive() {
    return false;
  }

  public boolean hasSameBranch(AsyncContext other) {
    return branch == other.branch;
  }

  public boolean isDeclaredBy(Object candidate) {
    return declaration == candidate;
  }

  /** Returns this context for a callee that {@code source} has declared at {@code innerFrames}. */
  public AsyncContext addFrames(Object source, List<CodeFrame> innerFrames) {
    if (branch == OVERFLOW.branch) {
      return OVERFLOW;
    }
    AsyncContext callee =
        new AsyncContext(branch, FrameLists.concatenateFrames(innerFrames, frames), source);
    return ContextMemory.tryAddMember(callee, FRAMES_BYTES, this) ? callee : OVERFLOW;
  }

  /** Returns this context for work that the calling application code hands to a library. */
  public AsyncContext addCallerFrames() {
    return getTraceId() == 0 ? this : addFrames(this, CallbackFrames.listCallerFrames());
  }

  /** Returns a concurrent context, whose results this one receives. */
  public AsyncContext forkBranch() {
    return createChild(branch.owner);
  }

  /** Returns a concurrent context that nothing waits for. */
  public AsyncContext forkDetached() {
    return createChild(new AsyncOwner(branch.owner));
  }

  /**
   * Returns this new detached context. It has no known request if the current callback has taken
   * another request's value from a queue.
   */
  public AsyncContext inheritForeignValue() {
    if (ThreadContext.peekTop().hasForeignValue) {
      branch.owner.markUnknown();
    }
    return this;
  }

  /** Takes the step that forks this context, which would otherwise wait for its first use. */
  public void forkNow() {
    Activation origin = branch.owner.origin;
    if (origin != null && !Tracer.isStartingUp(origin) && branch.owner.getTask() != null) {
      captureCallerFrames();
      branch.returnBorrowedTask();
    }
    var unused = branch.obtainTask();
  }

  /** Returns null if the context is current already. */
  public @Nullable Activation resume() {
    Activation top = ThreadContext.peekTop();
    return top.getContext() == this ? null : activate();
  }

  /** Whether the calling thread has resumed this context. */
  public boolean isCurrent() {
    return ThreadContext.peekTop().getContext() == this;
  }

  /** As {@link #activate}, and allocates nothing if the calling thread runs the same branch. */
  public Resumption enter() {
    Activation top = ThreadContext.peekTop();
    AsyncContext outer = top.getContext();
    if (outer == null
        || outer.branch != branch
        || top.resumedBranch != branch
        || top.kind != Kind.ENTRY
        || top.framesKnown
        || top.forksSuppressed) {
      return activate();
    }
    top.context = this;
    return outer;
  }

  /** Ends the {@link #enter} that has returned this context. */
  @Override
  public void close() {
    Activation top = ThreadContext.peekTop();
    if (top.resumedBranch == branch) {
      top.context = this;
      if (top.iteration != null) {
        top.endIteration();
      }
    }
  }

  /** Makes the context current until the result is closed. */
  public Activation activate() {
    Activation activation =
        ThreadContext.getCurrent().push(getTraceId() == 0 ? Kind.WORKER : Kind.ENTRY, null);
    activation.context = this;
    activation.resumedBranch = branch;
    return activation;
  }

  /** As {@link #activate}, for a library's callback that runs no application code. */
  public Activation activateInLibrary() {
    Activation activation = activate();
    activation.framesKnown = true;
    return activation;
  }

  /** Makes the context current until the calling thread's resumed context ends. */
  public void replaceCurrent() {
    Activation top = ThreadContext.peekTop();
    if (top.context != null) {
      top.context = this;
    }
  }

  /** As {@link #resume}, and orders the context after the work that sends it a signal. */
  public @Nullable Resumption resumeWithSignal() {
    Activation top = ThreadContext.peekTop();
    if (top.getContext() == this) {
      return null;
    }
    followSender(top);
    return enter();
  }

  /** Orders this context after the calling thread's work, if that belongs to the same trace. */
  public void receiveSignal() {
    followSender(ThreadContext.peekTop());
  }

  /** Hands this context's work so far to the one that forked it, and returns that one. */
  public AsyncContext deliverResult() {
    AsyncBranch parent = branch.parent;
    if (parent == null) {
      branch.joinResultsIfBorrowed();
      return this;
    }
    Joinable work = branch.releaseWork();
    if (work != null) {
      parent.addResult(work);
    }
    return new AsyncContext(parent, frames, null);
  }

  /** Returns all work so far, or null if there is none. */
  public @Nullable Joinable releaseWork() {
    return branch.releaseWork();
  }

  /** Orders this context's further work after {@code result}. */
  public void addResult(Joinable result) {
    branch.addResult(result);
  }

  /** Orders this context after the work that its trace has attached to {@code handle}. */
  public void joinHandle(Object handle) {
    Task task = branch.owner.getTask();
    if (task != null) {
      Joins.findWork(task, handle).forEach(branch::addResult);
    }
  }

  /** Makes a wait on {@code handle} join what this context has done by then. */
  public void attachToHandle(Object handle) {
    Task task = branch.owner.getTask();
    if (task != null) {
      AsyncBranch source = branch;
      task.scope.joins.attachWork(
          handle,
          joiner -> {
            // A branch that ran only as its caller's task has nothing to join.
            Joinable work = source.owner.origin == null ? source.releaseWork() : null;
            if (work != null) {
              work.joinInto(joiner);
            }
          });
    }
  }

  /** Declares that the context may never be {@link #terminate}d, although it will not last. */
  public void markShortLived() {
    branch.markClosed();
  }

  /** Declares that the context has had its last signal. Work that it still does is concurrent. */
  public void terminate() {
    branch.terminate();
    branch.returnBorrowedTask();
    AsyncContext current = getCurrent();
    if (current == null || current.branch != branch) {
      branch.endSegment();
    }
  }

  /**
   * Notes that the calling thread feeds this context from a queue. A detached context that another
   * trace feeds is a shared worker, whose operations have no known request.
   */
  public void receiveElement() {
    long senderTraceId = Tracer.getCurrentTraceId();
    if (isDetached() && senderTraceId != 0 && senderTraceId != getTraceId()) {
      branch.owner.markUnknown();
      AgentRuntime.getBackend().reportWorkerInput();
    }
  }

  /**
   * Notes that the current callback has taken another request's value from a queue. The request of
   * an awaited context does run that value, but work that nothing awaits has no known request.
   */
  void receiveForeignValue() {
    if (isDetached()) {
      branch.owner.markUnknown();
    } else {
      ThreadContext.peekTop().hasForeignValue = true;
    }
  }

  /** Notes that this context polls a queue, whose messages start no delivery in its callbacks. */
  void notePoll() {
    branch.owner.markPolling();
  }

  /** Charges {@code bytes} until the task that owns this context ends. */
  boolean tryChargeRequest(int bytes) {
    Task task = branch.owner.getTask();
    return task != null && task.tryAddBytes(bytes);
  }

  /** Joins the results that the context has received. Returns null outside any trace. */
  @Nullable Task obtainTask() {
    return branch.obtainTask();
  }

  /** Runs when {@code activation}, which resumed {@code branch}, has been closed. */
  static void exitBranch(AsyncBranch branch, Activation activation) {
    AsyncOwner owner = branch.owner;
    Activation outer = activation.outer;
    if (outer != null && owner.origin == outer) {
      owner.origin = null;
      if (owner.detached) {
        branch.returnBorrowedTask();
        // What start-up code starts outlives it.
        owner.setTask(Tracer.isStartingUp(outer) ? null : owner.getTask());
      }
    }
    if (outer == null || outer.resumedBranch != branch) {
      branch.endSegmentIfTerminated();
    }
  }

  /**
   * Returns the task for an operation inside {@code top}. Outside any trace, the application code
   * that is still starting the context starts an implicit job.
   */
  @Nullable Task obtainOperationTask(Activation top) {
    AsyncOwner owner = branch.owner.getRoot();
    Activation origin = owner.origin;
    if (owner.getTask() == null
        && !owner.isUnknown()
        && origin != null
        && origin.thread == top.thread) {
      top.thread.top = origin;
      try {
        adoptTask(owner, Tracer.getOrStartTask());
      } finally {
        top.thread.top = top;
      }
    }
    return isDetached() && hasExpired() ? null : branch.obtainTask();
  }

  /** Whether an operation without a task may start an implicit job, which blocks in a replay. */
  boolean mayStartJob() {
    return !branch.owner.isUnknown() && getTraceId() == 0 && !CallbackFrames.listFrames().isEmpty();
  }

  /**
   * Returns the task of a job that lasts for the callback {@code top}, if the application has
   * declared this context outside any request. A proof then knows the job as a possible repair.
   * Returns null in a replay, where the start of a job would block an event loop.
   */
  @Nullable Task obtainBackgroundTask(Activation top, boolean isCall) {
    if (frames.isEmpty()
        || AgentRuntime.getBackend().isReplay()
        || !branch.owner.admitBackgroundOperation(Step.readClock(), isCall)) {
      return null;
    }
    if (top.backgroundJob == null) {
      CodeFrame outermost = frames.get(frames.size() - 1);
      top.backgroundJob =
          RootTrace.startJob(
              outermost.className() + "." + outermost.methodName() + Operation.SUBSCRIPTION_SUFFIX);
    }
    return top.backgroundJob.getTask();
  }

  void countUnrecordedOperation() {
    branch.owner.countUnrecordedOperation();
  }

  /** Returns the site of the calling thread's operation, inside the entry at {@code entrySite}. */
  Site captureSite(Site entrySite) {
    return AgentRuntime.getSites()
        .getSite(
            entrySite,
            FrameLists.concatenateFrames(
                ThreadContext.peekTop().framesKnown ? List.of() : CallbackFrames.listFrames(),
                FrameLists.concatenateFrames(frames, branch.owner.getRoot().callerFrames)));
  }

  private AsyncContext createChild(AsyncOwner owner) {
    AsyncBranch child = branch.createChild(owner);
    return child == null
        ? OVERFLOW
        : admitBranch(new AsyncContext(child, frames, null), owner == branch.owner ? this : null);
  }

  private static AsyncContext admitBranch(AsyncContext created, @Nullable AsyncContext owner) {
    if (created == OVERFLOW || ContextMemory.tryAddMember(created.branch, BRANCH_BYTES, owner)) {
      return created;
    }
    created.branch.markClosed();
    return OVERFLOW;
  }

  private void adoptTask(AsyncOwner owner, @Nullable Task task) {
    if (task != null) {
      owner.setTask(task);
      owner.callerFrames = Tracer.captureOwnSite(task, "").frames();
      AsyncBranch root = branch;
      while (root.parent != null) {
        root = root.parent;
      }
      root.borrowTask(task);
    }
  }

  private void followSender(Activation top) {
    AsyncContext sender = top.getContext();
    AsyncBranch source = sender == null ? null : sender.branch;
    long senderTraceId = source == branch ? 0 : top.getTraceId();
    if (senderTraceId == 0) {
      return;
    }
    if (senderTraceId != getTraceId()) {
      if (source != null && source.owner.detached) {
        // Its result has left the trace, so it may get no further signal.
        source.endSegment();
      }
      return;
    }
    Task sourceTask = source == null ? top.getTask() : null;
    if ((source == null && branch.runsAs(sourceTask))
        || (branch.forksFrom(source, sourceTask) && branch.tryFollowParent())) {
      return;
    }
    Joinable work =
        source != null
            ? source.releaseWork()
            : sourceTask == null ? null : AsyncBranch.releaseTask(sourceTask);
    if (work != null) {
      branch.addResult(work);
    }
  }

  private void captureCallerFrames() {
    Task task = branch.owner.getTask();
    if (task != null && branch.owner.origin == ThreadContext.peekTop()) {
      branch.owner.callerFrames = Tracer.captureOwnSite(task, "subscribe").frames();
    }
  }

  /** The context runs as the calling thread's task for as long as that thread starts it. */
  private static AsyncContext createOnThread(boolean detached) {
    Activation top = ThreadContext.getCurrent().top;
    AsyncContext current = top.getContext();
    if (current != null && current.branch.owner.isUnknown()) {
      return current.forkBranch();
    }
    Task task = top.getTask();
    AsyncContext context = createRoot(new AsyncOwner(task, detached));
    context.branch.owner.origin = top;
    if (task != null) {
      context.branch.borrowTask(task);
    }
    return context;
  }

  private static AsyncContext createRoot(AsyncOwner owner) {
    QueueProducers.enable();
    return new AsyncContext(new AsyncBranch(owner), List.of(), null);
  }
}
