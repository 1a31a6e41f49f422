package io.raceproof.controller.leader;

import io.raceproof.controller.state.Priority;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Shares slot time among the priorities between new anomalies and resamples, by deficit round
 * robin. Replays take from a millisecond to minutes, so a share of the leases would be no share of
 * the time. Callers hold the state's lock.
 */
final class PriorityShares {
  private static final List<Priority> ROTATION =
      List.of(
          Priority.NEW_CLASS,
          Priority.NEW_CLASS,
          Priority.REPEATED_ANOMALY,
          Priority.NEW_CLASS,
          Priority.RERUN);

  /** The slot time that one turn pays for. */
  private static final long QUANTUM_MILLIS = 100;

  /** Bounds the slot time that other priorities get in return for a replay that hangs. */
  private static final long MAX_DEFICIT_MILLIS = 30_000;

  private record Charge(Priority priority, Instant paidUntil) {}

  private final Map<Priority, Long> deficitMillis = new EnumMap<>(Priority.class);
  private final Map<Long, Charge> chargesByJobId = new HashMap<>();
  private int rotationIndex;

  void recordLease(long jobId, Priority priority, Instant now) {
    if (ROTATION.contains(priority)) {
      chargesByJobId.put(jobId, new Charge(priority, now.plusMillis(QUANTUM_MILLIS)));
    }
  }

  /** Charges the leases until {@code now}, and forgets those outside {@code leasedJobIds}. */
  void chargeLeases(Set<Long> leasedJobIds, Instant now) {
    chargesByJobId.replaceAll(
        (jobId, charge) -> {
          long millis = Math.max(0, Duration.between(charge.paidUntil, now).toMillis());
          deficitMillis.put(
              charge.priority,
              Math.min(
                  MAX_DEFICIT_MILLIS, deficitMillis.getOrDefault(charge.priority, 0L) + millis));
          return new Charge(charge.priority, charge.paidUntil.plusMillis(millis));
        });
    chargesByJobId.keySet().retainAll(leasedJobIds);
  }

  Priority selectPriority(Set<Priority> available) {
    if (available.contains(Priority.NEW_ANOMALY)) {
      return Priority.NEW_ANOMALY;
    }
    if (ROTATION.stream().noneMatch(available::contains)) {
      return Priority.RESAMPLE;
    }
    while (true) {
      Priority priority = ROTATION.get(rotationIndex);
      rotationIndex = (rotationIndex + 1) % ROTATION.size();
      long millis = deficitMillis.getOrDefault(priority, 0L);
      if (millis >= QUANTUM_MILLIS) {
        deficitMillis.put(priority, millis - QUANTUM_MILLIS);
      } else if (available.contains(priority)) {
        return priority;
      }
    }
  }
}
