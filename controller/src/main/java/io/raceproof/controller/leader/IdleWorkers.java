package io.raceproof.controller.leader;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The services that workers with a free slot have running. A new job briefly waits for such a
 * worker, because a poll takes less time than a process start. Not thread-safe.
 */
final class IdleWorkers {
  /** Covers several polls of a worker, and bounds the delay that a dead one causes. */
  static final Duration MAX_WAIT = Duration.ofMillis(400);

  private final Map<String, Instant> pollTimesByService = new HashMap<>();

  /** Records a poll that got no job. */
  void recordIdlePoll(Set<String> warmServices, Instant now) {
    warmServices.forEach(service -> pollTimesByService.put(service, now));
  }

  /** Whether a worker with {@code warmServices} should leave the job of {@code rank} to another. */
  boolean hasWarmerWorker(JobRank rank, Set<String> warmServices, Instant now) {
    Instant cutoff = now.minus(MAX_WAIT);
    return !warmServices.contains(rank.getService())
        && rank.job().enqueuedAt().isAfter(cutoff)
        && pollTimesByService.getOrDefault(rank.getService(), Instant.MIN).isAfter(cutoff);
  }

  void expirePolls(Instant now) {
    pollTimesByService.values().removeIf(now.minus(MAX_WAIT)::isAfter);
  }
}
