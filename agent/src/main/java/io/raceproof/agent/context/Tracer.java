package io.raceproof.agent.context;

import io.raceproof.agent.context.Activation.Iteration;
import io.raceproof.agent.context.Activation.Kind;
import io.raceproof.agent.site.SiteCapture;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Site;
import io.raceproof.redaction.Redactor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and changes the calling thread's current task. */
public final class Tracer {
  private Tracer() {}

  public static @Nullable Task getCurrentTask() {
    return ThreadContext.peekTop().getTask();
  }

  /** Returns 0 outside any trace. */
  public static long getCurrentTraceId() {
    return ThreadContext.peekTop().getTraceId();
  }

  /** Whether a request handler or a scheduled job runs here, as opposed to a loop or no trace. */
  public static boolean isInsideEntry() {
    Activation top = ThreadContext.peekTop();
    if (top.context != null) {
      return top.context.getTraceId() != 0;
    }
    return top.ownTask != null && (top.kind == Kind.ENTRY || !top.ownTask.scope.isDetached());
  }

  /**
   * Returns the current task. Outside any trace, it starts an implicit job if application code is
   * on the stack, and otherwise returns null. It also returns null while recording is off.
   */
  public static @Nullable Task getOrStartTask() {
    return getOrStartTask(/* isCall= */ false);
  }

  static @Nullable Task getOrStartTask(boolean isCall) {
    AgentRuntime.getBackend().blockIfExiting();
    if (!AgentRuntime.getBackend().isEnabled()) {
      return null;
    }
    Activation top = ThreadContext.peekTop();
    AsyncContext context = top.getContext();
    if (context != null) {
      Task task = context.obtainOperationTask(top);
      if (task != null) {
        return task;
      } else if (!context.mayStartJob()) {
        context.countUnrecordedOperation();
        return context.obtainBackgroundTask(top, isCall);
      }
    }
    Iteration iteration = top.iteration;
    if (iteration != null
        && iteration.job() != null
        && !iteration.job().continuesAt(captureSite(iteration.task()))) {
      top.endIteration();
    }
    top.takePeekedTask();
    if (top.getTask() == null && top.kind != Kind.SUPPRESSED) {
      String jobName = SiteCapture.findOutermostMethod();
      if (jobName != null) {
        RootTrace trace = RootTrace.startJob(jobName);
        top = ThreadContext.getCurrent().top;
        ImplicitJob job = new ImplicitJob(trace);
        job.continuesAt(captureSite(trace.getTask()));
        top.iteration = new Iteration(trace.getTask(), trace, job);
      }
    }
    return top.getTask();
  }

  /** Whether work that the calling thread submits now may be the application's. */
  public static boolean mayFork() {
    Activation top = ThreadContext.peekTop();
    return !top.forksSuppressed && top.getTraceId() != 0;
  }

  /** Brackets a library call that submits much work, all of it the library's own. */
  public static void setForksSuppressed(boolean suppressed) {
    ThreadContext.getCurrent().top.forksSuppressed = suppressed;
  }

  /** Forks the current task. Returns null outside any trace, or if recording is off. */
  public static @Nullable Task forkCurrentTask() {
    Activation top = ThreadContext.peekTop();
    Task task = top.getTask();
    if (task == null
        || isStartingUp(top)
        || !task.canFork()
        || !AgentRuntime.getBackend().isEnabled()) {
      return null;
    }
    return task.fork();
  }

  /** Start-up code is an implicit job, and what it starts outlives it. */
  static boolean isStartingUp(@Nullable Activation activation) {
    return activation != null
        && activation.iteration != null
        && activation.iteration.job() != null
        && isOnMainThread();
  }

  static boolean isOnMainThread() {
    return Thread.currentThread().getName().equals("main");
  }

  /** Orders the current task, if any, after {@code work}. */
  public static void join(Joinable work) {
    Task joiner = getCurrentTask();
    if (joiner != null) {
      work.joinInto(joiner);
    }
  }

  /** Passes a clock or random value through the current task, if any. */
  public static long consumeValue(ConsumedValue.Source source, int callerHash, long realValue) {
    Task task = getCurrentTask();
    return task == null ? realValue : task.consumeValue(source, callerHash, realValue);
  }

  /**
   * Whether the current task is replayed with {@link io.raceproof.protocol.run.Perturbation#ALL}.
   */
  public static boolean isPerturbed() {
    Task task = getCurrentTask();
    return task != null && AgentRuntime.getBackend().isPerturbed(task);
  }

  /** Ends the tasks of the calling thread, which is about to terminate. */
  public static void endThread() {
    ThreadContext.peekTop().leaveTrace();
    ThreadContext.removeCurrent();
  }

  public static boolean isOnVirtualThread() {
    return ThreadContext.isVirtual(Thread.currentThread());
  }

  /** Returns the site of an operation that the calling thread performs for {@code task}. */
  public static Site captureSite(Task task) {
    return captureSite(task, "");
  }

  /** As {@link #captureSite(Task)}. {@code operation} is a command's name or a SQL template. */
  public static Site captureSite(Task task, String operation) {
    return task.appendWorkerJobFrames(captureOwnSite(task, operation));
  }

  static Site captureOwnSite(Task task, String operation) {
    Activation top = ThreadContext.peekTop();
    AsyncContext context = top.getContext();
    return context != null
        ? context.captureSite(task.scope.getSite())
        : AgentRuntime.getSites()
            .captureSite(task.scope.getSite(), top.invocation, operation.hashCode());
  }

  /** Makes an entry's {@code task} current until the result is closed. */
  public static Activation activate(Task task) {
    return ThreadContext.getCurrent().push(Kind.ENTRY, task);
  }

  /** As {@link #activate}, for a forked task, or for work that belongs to no trace. */
  public static Activation activateWorker(@Nullable Task task) {
    return ThreadContext.getCurrent().push(Kind.WORKER, task);
  }

  /** Hides the calling thread's operations from all hooks until the result is closed. */
  public static Activation suppress() {
    return ThreadContext.getCurrent().push(Kind.SUPPRESSED, null);
  }

  /**
   * Starts a delivery's trace on this thread. It lasts until {@link #endIteration}, the next
   * delivery, or the end of the enclosing task or thread. In replay mode it blocks until admitted.
   *
   * @param redactor the result of {@link Redactor#createForEntry} that has redacted {@code
   *     operation}
   * @return false if recording is off or the memory budget refuses {@code operation}
   */
  public static boolean startDelivery(
      String endpoint, Operation operation, List<MessageLink> messages, Redactor redactor) {
    Activation top = ThreadContext.getCurrent().top;
    top.endIteration();
    if (AgentRuntime.getBackend().isEnabled()) {
      RootTrace delivery = RootTrace.start(endpoint, operation, messages, () -> redactor);
      top.iteration = new Iteration(delivery.getTask(), delivery, null);
      return delivery.isRecorded();
    }
    return false;
  }

  /**
   * Ends this thread's delivery or implicit job, because its loop waits for more work. A worker
   * that a request started leaves that request's trace, once the request has been answered.
   */
  public static void endIteration() {
    Activation top = ThreadContext.peekTop();
    if (isInsideEntry()) {
      top.endIteration();
    } else {
      top.leaveTrace();
    }
  }

  /** Returns the name of the scheduled job on this thread, if its polls start deliveries. */
  public static @Nullable String findConsumerJob() {
    JobRun run = ThreadContext.peekTop().jobRun;
    return run != null && run.isConsumer() ? run.name : null;
  }

  /** Whether this thread handles a message, or runs a pass of a loop. */
  public static boolean isInsideIteration() {
    return ThreadContext.peekTop().iteration != null;
  }

  /** Ends the previous poll's iteration. */
  static void beginPoll() {
    Activation top = ThreadContext.peekTop();
    AsyncContext context = top.getContext();
    if (context != null && context.getTraceId() == 0) {
      context.notePoll();
    }
    if (top.jobRun != null) {
      top.jobRun.beginPoll(top.iteration == null ? null : top.iteration.task());
    }
    endIteration();
  }

  /** Runs {@code body} as one run of the job {@code name}, in a trace of its own. */
  public static void runJob(String name, Runnable body) {
    if (!AgentRuntime.getBackend().isEnabled()) {
      body.run();
      return;
    }
    RootTrace job = RootTrace.startJob(name);
    Completion completion = Completion.FAILED;
    JobRun run = new JobRun(name, job.getTask());
    try (Activation activation = activate(job.getTask())) {
      activation.jobRun = run;
      body.run();
      completion = Completion.REPLIED;
    } finally {
      run.end();
      job.end(completion);
    }
  }
}
