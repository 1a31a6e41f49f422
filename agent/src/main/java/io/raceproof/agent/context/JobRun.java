package io.raceproof.agent.context;

import io.raceproof.protocol.gate.ReplayEnvironment;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one run of a scheduled job is a consumer, whose messages each start a delivery,
 * or a worker, which continues the tasks of an in-process queue's elements. Each needs a job that
 * does nothing but poll and handle: one that takes a lock first, or gathers messages to process
 * them together, must replay as a whole. Confined to the job's thread.
 */
final class JobRun {
  private static final Set<String> NON_CONSUMER_NAMES = ConcurrentHashMap.newKeySet();
  private static final Set<String> NON_WORKER_NAMES = ConcurrentHashMap.newKeySet();
  private static final Set<String> NAMES_WITH_OPERATIONS = ConcurrentHashMap.newKeySet();

  final String name;
  private final Task task;
  private boolean polled;
  private boolean gathered;

  JobRun(String name, Task task) {
    this.name = name;
    this.task = task;
    task.scope.scheduledJobName = name;
  }

  /** Notes a command or call of {@code performer}. Thread-safe. */
  static void observeOperation(Task performer) {
    String jobName = performer.scope.scheduledJobName;
    if (jobName != null) {
      NAMES_WITH_OPERATIONS.add(jobName);
    }
  }

  /**
   * Returns the name of the scheduled job that forked {@code submitted}, unless that job has
   * operations of its own, and so must replay as a whole. Thread-safe.
   */
  static @Nullable String findSubmittingJob(Task submitted) {
    String jobName = submitted.scope.scheduledJobName;
    return jobName == null || replaysAsWhole(submitted, jobName, NAMES_WITH_OPERATIONS)
        ? null
        : jobName;
  }

  /** In replay, a run that is an actor keeps its own task, as it did in production. */
  private static boolean replaysAsWhole(Task task, String jobName, Set<String> recordedNames) {
    Backend backend = AgentRuntime.getBackend();
    return backend.isReplay() ? backend.isInsideRun(task) : recordedNames.contains(jobName);
  }

  /** In replay the sandbox decides, since a fresh process has not seen the earlier runs. */
  boolean isConsumer() {
    return AgentRuntime.getBackend().isReplay()
        ? task.getTraceId() == ReplayEnvironment.CONSUMER_JOB_TRACE_ID
        : RootTrace.isIdle(task) && !NON_CONSUMER_NAMES.contains(name);
  }

  /** {@code previousDelivery} is the task of the message that the run's previous poll returned. */
  void beginPoll(@Nullable Task previousDelivery) {
    polled = true;
    gathered |= previousDelivery != null && RootTrace.isIdle(previousDelivery);
  }

  boolean isWorker() {
    return RootTrace.isIdle(task) && !replaysAsWhole(task, name, NON_WORKER_NAMES);
  }

  /** Notes that the run has finished with the queued element of {@code elementTask}. */
  void endElement(Task elementTask) {
    if (!elementTask.hasOperations()) {
      NON_WORKER_NAMES.add(name);
    }
  }

  void end() {
    if (!RootTrace.isIdle(task)) {
      NON_WORKER_NAMES.add(name);
    }
    if (gathered || (polled && !RootTrace.isIdle(task))) {
      NON_CONSUMER_NAMES.add(name);
    }
  }
}
