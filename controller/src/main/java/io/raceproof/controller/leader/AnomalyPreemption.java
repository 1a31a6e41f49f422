package io.raceproof.controller.leader;

import io.raceproof.controller.state.Job;
import io.raceproof.controller.state.Priority;
import io.raceproof.protocol.witness.Anomaly;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Frees one slot for each new anomaly that has found none, from the replays that rarely give a
 * report. See journal/caller-sampling.md. Callers hold the state's lock.
 */
final class AnomalyPreemption {
  /** Most refutations end sooner, and a preemption discards the slot's warm processes. */
  private static final Duration MIN_LEASE_AGE = Duration.ofSeconds(4);

  /** A free slot would have leased the job by then. */
  private static final Duration MIN_WAIT = Duration.ofSeconds(1);

  /** How long a preempted slot may take to ask for its next job. */
  private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(10);

  /** After this many preemptions, a job keeps its slot, so that it ends. */
  private static final int MAX_PREEMPTION_COUNT = 2;

  private final LeaseTable leases;
  private final SlotUsage usage;

  /** When the slots that have not leased a new anomaly yet were preempted, oldest first. */
  private final Deque<Instant> preemptionTimes = new ArrayDeque<>();

  AnomalyPreemption(LeaseTable leases, SlotUsage usage) {
    this.leases = leases;
    this.usage = usage;
  }

  boolean isPreemptible(Job job, SlotUsage.LeaseId lease, Instant now) {
    if (usage.isPreempted(lease) || now.isBefore(lease.startedAt().plus(MIN_LEASE_AGE))) {
      return false;
    }
    return leases.hasEarlierLease(job.id(), lease.startedAt())
        || ((job.witness().anomaly() == Anomaly.NONE || job.hints().likelyHarmless())
            && job.priority() != Priority.RERUN
            && usage.countPreemptions(job) < MAX_PREEMPTION_COUNT);
  }

  /** Returns whether {@code anomalies} need a further slot, and then counts it as preempted. */
  boolean tryTakeSlot(List<Job> anomalies, Instant now) {
    preemptionTimes.removeIf(time -> !now.isBefore(time.plus(RESTART_TIMEOUT)));
    long neededCount =
        anomalies.stream()
            .filter(job -> !now.isBefore(job.enqueuedAt().plus(MIN_WAIT)))
            .map(RecentReplays.SitePair::of)
            .distinct()
            .count();
    return neededCount > preemptionTimes.size() && preemptionTimes.add(now);
  }

  /** Follows the lease of a new anomaly. */
  void recordLease() {
    preemptionTimes.poll();
  }
}
