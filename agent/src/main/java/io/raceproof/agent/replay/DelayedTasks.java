package io.raceproof.agent.replay;

import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.protocol.gate.AgentMessage.TimerKind;

/**
 * Keeps scheduled tasks out of their schedulers until the host releases them. That covers the
 * application's jobs and the tasks delayed inside a trace; a library's housekeeping runs in real
 * time. Thread-safe.
 */
final class DelayedTasks {
  private final HostClient host;
  private final WeakIdentityMap<Object, String> jobNames = new WeakIdentityMap<>();
  private final WeakIdentityMap<Object, Long> requestIds = new WeakIdentityMap<>();

  DelayedTasks(HostClient host) {
    this.host = host;
  }

  void setJobName(Object scheduledTask, String jobName) {
    jobNames.put(scheduledTask, jobName);
  }

  /**
   * Returns whether the task is held.
   *
   * @param start makes the task run at once, without blocking
   */
  boolean holdTask(Object scheduledTask, TimerKind kind, long delayNanos, Runnable start) {
    String jobName = jobNames.get(scheduledTask);
    Task owner = jobName == null ? Tracer.getCurrentTask() : null;
    boolean held =
        kind == TimerKind.PERIODIC_JOB
            ? jobName != null
            : delayNanos > 0 && (jobName != null || owner != null);
    if (held) {
      requestIds.put(
          scheduledTask,
          host.sendRequest(
              VirtualTime.describeTimer(owner, kind, delayNanos, jobName == null ? "" : jobName),
              reply -> start.run()));
    }
    return held;
  }

  void cancelTask(Object scheduledTask) {
    Long requestId = requestIds.remove(scheduledTask);
    if (requestId != null) {
      host.withdrawRequest(requestId);
    }
  }
}
