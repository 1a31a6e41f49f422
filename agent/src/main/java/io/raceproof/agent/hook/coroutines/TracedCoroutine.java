package io.raceproof.agent.hook.coroutines;

import io.raceproof.agent.context.AsyncContext;
import io.raceproof.agent.context.ContextMemory;
import io.raceproof.agent.context.Joinable;
import io.raceproof.agent.context.TracedJob;
import io.raceproof.agent.memory.SampledAccount;
import io.raceproof.agent.util.Reflection;
import java.util.ArrayList;
import java.util.List;
import kotlin.coroutines.CoroutineContext;
import org.jspecify.annotations.Nullable;

/** The context of one coroutine, and the jobs that it joins. Thread-safe. */
final class TracedCoroutine implements SampledAccount.Member {
  /** Further children are not joined, and make the parent's labels inexact. */
  private static final int MAX_CHILD_COUNT = 256;

  private static final int BYTES = 32;

  /** Stands for every coroutine past a limit. It keeps no state. */
  private static final TracedCoroutine OVERFLOW = new TracedCoroutine(AsyncContext.OVERFLOW, false);

  /** {@code Job.Key}, once a coroutine exists. */
  private static volatile CoroutineContext.@Nullable Key<?> jobKey;

  final AsyncContext context;

  /**
   * False for a scope, such as that of {@code withContext}, which continues its caller's branch.
   */
  private final boolean ownsBranch;

  private List<TracedCoroutine> children = List.of();
  private boolean childOmitted;
  private volatile boolean completed;
  private @Nullable Joinable result;

  /** The jobs for which the coroutine has suspended. Its own job is never among them. */
  private volatile List<?> awaitedJobs = List.of();

  private TracedCoroutine(AsyncContext context, boolean ownsBranch) {
    this.context = context;
    this.ownsBranch = ownsBranch;
  }

  static TracedCoroutine register(
      CoroutineContext.Element job, AsyncContext context, boolean ownsBranch) {
    jobKey = job.getKey();
    TracedCoroutine coroutine = new TracedCoroutine(context, ownsBranch);
    if (context == AsyncContext.OVERFLOW
        || !ContextMemory.tryAddMember(coroutine, BYTES, context)) {
      if (ownsBranch) {
        context.terminate();
      }
      coroutine = OVERFLOW;
    }
    ((TracedJob) job).setRaceproofState(coroutine);
    return coroutine;
  }

  static @Nullable TracedCoroutine findByJob(@Nullable Object job) {
    return job instanceof TracedJob traced ? (TracedCoroutine) traced.getRaceproofState() : null;
  }

  static @Nullable TracedCoroutine findByContext(@Nullable CoroutineContext context) {
    CoroutineContext.Key<?> key = jobKey;
    return key == null || context == null ? null : findByJob(context.get(key));
  }

  @Override
  public boolean hasEnded() {
    return completed;
  }

  synchronized void addChild(TracedCoroutine child) {
    if (children.isEmpty()) {
      children = new ArrayList<>(2);
    }
    if (children.size() < MAX_CHILD_COUNT) {
      children.add(child);
    } else {
      childOmitted = true;
    }
  }

  void setAwaitedJobs(List<?> jobs) {
    if (this != OVERFLOW) {
      awaitedJobs = jobs;
    }
  }

  /** A wait that was cancelled, or that failed early, joins only the jobs that have completed. */
  void joinAwaitedJobs() {
    List<?> jobs = awaitedJobs;
    if (jobs.isEmpty()) {
      return;
    }
    awaitedJobs = List.of();
    for (Object job : jobs) {
      TracedCoroutine awaited = findByJob(job);
      if (awaited == null) {
        context.joinHandle(job);
      } else if ((Boolean) Reflection.requireProperty(job, "isCompleted")) {
        joinCoroutine(awaited);
      }
    }
  }

  /** Call it once the job has completed, and so have all its children. */
  synchronized void joinChildren() {
    children.forEach(this::joinCoroutine);
    children = List.of();
    if (childOmitted) {
      context.addResult(Joinable.UNKNOWN);
      childOmitted = false;
    }
  }

  /** Returns the completed job's work. A joiner may see the completion before its hook has run. */
  synchronized @Nullable Joinable complete() {
    if (!completed) {
      completed = true;
      joinChildren();
      if (ownsBranch) {
        result = context.releaseWork();
        context.terminate();
      }
    }
    return result;
  }

  /** Hands the completed {@code job}'s work to its entry, which frees it, for later joiners. */
  void unregister(Object job) {
    if (complete() != null) {
      context.attachToHandle(job);
    }
    ((TracedJob) job).setRaceproofState(null);
  }

  private void joinCoroutine(TracedCoroutine other) {
    Joinable work = other.context.getTraceId() == context.getTraceId() ? other.complete() : null;
    if (work != null) {
      context.addResult(work);
    }
  }
}
