package io.raceproof.agent.replay;

import io.raceproof.agent.context.AsyncContext;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.protocol.gate.AgentMessage.TimerKind;
import io.raceproof.protocol.gate.SideEffect;

/**
 * Keeps scheduled tasks out of their schedulers until the host releases them. That covers the
 * application's jobs and the tasks delayed inside a trace; a library's housekeeping runs in real
 * time. Thread-safe.
 */
final class DelayedTasks {
  private final HostClient host;
  private final WeakIdentityMap<Object, Job> jobs = new WeakIdentityMap<>();
  private final WeakIdentityMap<Object, Long> requestIds = new WeakIdentityMap<>();

  private record Job(String name, long periodNanos) {}

  DelayedTasks(HostClient host) {
    this.host = host;
  }

  /** {@code periodNanos} is 0 for a task that runs once. */
  void registerJob(Object scheduledTask, String jobName, long periodNanos) {
    jobs.put(scheduledTask, new Job(jobName, periodNanos));
  }

  /**
   * Returns whether the task is held.
   *
   * @param start makes the task run at once, without blocking
   */
  boolean holdTask(Object scheduledTask, TimerKind kind, long delayNanos, Runnable start) {
    Job job = jobs.get(scheduledTask);
    Task owner = job == null ? Tracer.getCurrentTask() : null;
    boolean held =
        kind == TimerKind.PERIODIC_JOB
            ? job != null
            : delayNanos > 0 && (job != null || owner != null);
    // A context continues in its own task, whose clocks have to pass the delay.
    Task resumed = AsyncContext.getCurrent() == null ? null : owner;
    if (held && job != null) {
      // No run includes a job that its request schedules.
      ReplayBackend.getInstalled().reportSideEffect(SideEffect.Kind.TIMER, job.name);
    }
    if (held) {
      requestIds.put(
          scheduledTask,
          host.sendRequest(
              VirtualTime.describeTimer(
                  owner,
                  kind,
                  delayNanos,
                  job == null ? "" : job.name,
                  job == null ? 0 : job.periodNanos),
              reply -> {
                VirtualTime.advanceClocks(resumed, delayNanos);
                start.run();
              }));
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
