package io.raceproof.controller.leader;

import static io.raceproof.controller.leader.JobTier.BACKLOG;
import static io.raceproof.controller.leader.JobTier.LIKELY_HARMLESS;
import static io.raceproof.controller.leader.JobTier.NEW_CLASS;
import static io.raceproof.controller.leader.JobTier.REPEATED_ANOMALY;
import static io.raceproof.controller.leader.JobTier.RERUN;

import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Shares slot time among the tiers after new anomalies, by deficit round robin. Replays take from a
 * millisecond to minutes, so a share of the leases would be no share of the time. Callers hold the
 * state's lock.
 */
final class TierShares {
  private static final List<JobTier> ROTATION =
      List.of(
          NEW_CLASS,
          NEW_CLASS,
          REPEATED_ANOMALY,
          NEW_CLASS,
          RERUN,
          BACKLOG,
          NEW_CLASS,
          NEW_CLASS,
          REPEATED_ANOMALY,
          NEW_CLASS,
          RERUN,
          BACKLOG,
          LIKELY_HARMLESS);

  /** The slot time that one turn pays for. */
  private static final long QUANTUM_MILLIS = 100;

  /** Bounds the slot time that other tiers get in return for a replay that hangs. */
  private static final long MAX_DEFICIT_MILLIS = 30_000;

  private record Charge(JobTier tier, Instant paidUntil) {}

  private final Map<JobTier, Long> deficitMillis = new EnumMap<>(JobTier.class);
  private final Map<Long, Charge> chargesByJobId = new HashMap<>();

  /** The leases of new anomalies that have neither their proof nor yielded. */
  private final Set<Long> provingJobIds = new HashSet<>();

  private int backgroundLeaseCount;
  private int rotationIndex;

  static boolean isShared(JobTier tier) {
    return ROTATION.contains(tier);
  }

  void recordLease(long jobId, JobTier tier, Instant now) {
    releaseJob(jobId, now);
    chargesByJobId.put(jobId, new Charge(tier, now.plusMillis(QUANTUM_MILLIS)));
    backgroundLeaseCount += tier.isBackground() ? 1 : 0;
    if (tier == JobTier.NEW_ANOMALY) {
      provingJobIds.add(jobId);
    }
  }

  void recordProofEnd(long jobId) {
    provingJobIds.remove(jobId);
  }

  void releaseJob(long jobId, Instant now) {
    Charge charge = chargesByJobId.remove(jobId);
    if (charge != null) {
      chargeLease(charge, now);
      backgroundLeaseCount -= charge.tier.isBackground() ? 1 : 0;
      recordProofEnd(jobId);
    }
  }

  void chargeLeases(Instant now) {
    chargesByJobId.replaceAll((jobId, charge) -> chargeLease(charge, now));
  }

  int countNewAnomalyLeases() {
    return provingJobIds.size();
  }

  int countBackgroundLeases() {
    return backgroundLeaseCount;
  }

  /** {@code available} holds at least one shared tier. */
  JobTier selectTier(Set<JobTier> available) {
    while (true) {
      JobTier tier = ROTATION.get(rotationIndex);
      rotationIndex = (rotationIndex + 1) % ROTATION.size();
      long millis = deficitMillis.getOrDefault(tier, 0L);
      if (millis >= QUANTUM_MILLIS) {
        deficitMillis.put(tier, millis - QUANTUM_MILLIS);
      } else if (available.contains(tier)) {
        return tier;
      }
    }
  }

  private Charge chargeLease(Charge charge, Instant now) {
    long millis = Math.max(0, Duration.between(charge.paidUntil, now).toMillis());
    deficitMillis.put(
        charge.tier,
        Math.min(MAX_DEFICIT_MILLIS, deficitMillis.getOrDefault(charge.tier, 0L) + millis));
    return new Charge(charge.tier, charge.paidUntil.plusMillis(millis));
  }
}
