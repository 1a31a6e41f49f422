package io.raceproof.controller.leader;

import io.raceproof.protocol.cluster.Member;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Groups the collectors that pass their probations at about the same time, as after a zone's
 * outage. They return in one map, because each map restarts the replay, and a holder of missing
 * batches that returns after it causes a rebuild of all shards. Callers hold the state's lock.
 */
final class ReturningCollectors {
  /** How long a collector that has passed waits for others. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(3);

  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(2);

  /** Its probation ends, or has ended, at {@code dueAt}. */
  private record Applicant(Member member, Instant dueAt, Instant seenAt) {
    boolean hasPassed() {
      return !dueAt.isAfter(seenAt);
    }
  }

  private final Map<String, Applicant> applicantsById = new TreeMap<>();

  /** {@code passed} is the time for which {@code member} has passed the load test so far. */
  void recordProbation(Member member, Duration passed, Duration required, Instant now) {
    if (passed.isZero()) {
      applicantsById.remove(member.id());
    } else {
      applicantsById.put(member.id(), new Applicant(member, now.plus(required).minus(passed), now));
    }
  }

  /** Returns those that have passed, or none while others are about to. */
  List<Member> selectGroup(Instant now) {
    applicantsById
        .values()
        .removeIf(applicant -> applicant.seenAt.plus(HEARTBEAT_TIMEOUT).isBefore(now));
    List<Applicant> passed = applicantsById.values().stream().filter(Applicant::hasPassed).toList();
    Instant waitEndAt =
        passed.stream().map(Applicant::dueAt).min(Instant::compareTo).orElse(now).plus(MAX_WAIT);
    boolean waits =
        now.isBefore(waitEndAt)
            && applicantsById.values().stream()
                .anyMatch(other -> !other.hasPassed() && other.dueAt.isBefore(waitEndAt));
    return waits ? List.of() : passed.stream().map(Applicant::member).toList();
  }

  void removeCollector(Member member) {
    applicantsById.remove(member.id());
  }
}
