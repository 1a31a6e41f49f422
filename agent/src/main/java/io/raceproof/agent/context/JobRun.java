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

  final String name;
  private final Task task;
  private boolean polled;
  private boolean gathered;

  JobRun(String name, Task task) {
    this.name = name;
    this.task = task;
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

  /** In replay, a run that is an actor keeps its own task, as it did in production. */
  boolean isWorker() {
    Backend backend = AgentRuntime.getBackend();
    return RootTrace.isIdle(task)
        && (backend.isReplay() ? !backend.isInsideRun(task) : !NON_WORKER_NAMES.contains(name));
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
