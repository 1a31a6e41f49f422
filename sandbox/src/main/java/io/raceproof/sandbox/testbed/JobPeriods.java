package io.raceproof.sandbox.testbed;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;

/**
 * The periods of the services' jobs. A scheduler declares one; for a job that schedules its own
 * next run it is that delay, and for a loop the sum of its sleeps from one entry to the next. Not
 * thread-safe.
 */
final class JobPeriods {
  private record JobId(String service, String name) {}

  /** The job that a thread last entered, and how long it has slept since. */
  private record Iteration(String jobName, Duration slept) {}

  private final Map<JobId, Duration> periods = new HashMap<>();
  private final Map<ServiceProcess, Map<Long, Iteration>> iterationsByThread = new WeakHashMap<>();

  Optional<Duration> findPeriod(String service, String jobName) {
    return Optional.ofNullable(periods.get(new JobId(service, jobName)));
  }

  void forgetService(String service) {
    periods.keySet().removeIf(job -> job.service.equals(service));
  }

  /** Whether the job that the thread of {@code wait} entered last is {@code jobName}. */
  boolean isThreadOfJob(Wait wait, String jobName) {
    Iteration current = getIterations(wait).get(wait.getThreadId());
    return current != null && current.jobName.equals(jobName);
  }

  void observeArrival(Wait wait) {
    Iteration current = getIterations(wait).get(wait.getThreadId());
    boolean repeats = current != null && wait.isStartOf(current.jobName);
    if (wait.getKind() == Wait.Kind.JOB_ENTRY) {
      String name = wait.getEvent().operation().target();
      if (current != null && repeats && !current.slept.isZero()) {
        periods.putIfAbsent(new JobId(wait.process().getService(), name), current.slept);
      }
      getIterations(wait).put(wait.getThreadId(), new Iteration(name, Duration.ZERO));
    } else if (wait.isTimer() && (repeats || wait.getTimer().periodNanos() > 0)) {
      long periodNanos = wait.getTimer().periodNanos();
      periods.put(
          new JobId(wait.process().getService(), wait.getTimer().jobName()),
          periodNanos > 0 ? Duration.ofNanos(periodNanos) : wait.getDuration());
    }
  }

  void observeRelease(Wait wait) {
    if (wait.getKind() == Wait.Kind.SLEEP || wait.getKind() == Wait.Kind.TIMEOUT) {
      getIterations(wait)
          .computeIfPresent(
              wait.getThreadId(),
              (id, current) ->
                  new Iteration(current.jobName, current.slept.plus(wait.getDuration())));
    }
  }

  private Map<Long, Iteration> getIterations(Wait wait) {
    return iterationsByThread.computeIfAbsent(wait.process(), process -> new HashMap<>());
  }
}
