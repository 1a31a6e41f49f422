package io.raceproof.controller.leader;

import io.raceproof.controller.state.Job;
import java.util.Comparator;

/**
 * A job's position in the queue. Within a tier, lower components come first, in their order here.
 *
 * @param cost zero outside {@link JobTier#SLOW}
 * @param baseTier the tier that the job has without congestion or a running duplicate
 * @param usedSeconds the recent slot time of its sites and endpoints
 * @param replayCount the replays of its pair of sites
 * @param familiarity grows with the logarithms of the replays of its key pattern, endpoints and
 *     single sites, and of the refutations of its code
 * @param congestedByteCount the size of its candidate while the slots are congested, and otherwise
 *     0
 * @param appearanceMillis when its class was first offered, backdated for the replays above
 */
record JobRank(
    JobTier tier,
    SlotUsage.Cost cost,
    JobTier baseTier,
    long usedSeconds,
    long replayCount,
    int familiarity,
    int congestedByteCount,
    Job job,
    long appearanceMillis) {
  static final Comparator<JobRank> BEST_FIRST =
      Comparator.comparing((JobRank rank) -> rank.baseTier.isBackground())
          .thenComparing(JobRank::cost)
          .thenComparing(JobRank::baseTier)
          .thenComparingLong(JobRank::usedSeconds)
          .thenComparingLong(JobRank::replayCount)
          .thenComparing(rank -> rank.job.priority())
          .thenComparingInt(JobRank::familiarity)
          .thenComparing(rank -> rank.job.witness().anomaly())
          .thenComparingInt(JobRank::congestedByteCount)
          .thenComparingLong(rank -> rank.job.id());

  static final Comparator<JobRank> NEWEST_FIRST =
      Comparator.comparingLong((JobRank rank) -> -rank.appearanceMillis).thenComparing(BEST_FIRST);

  /** Whether both ranks of one job put it at the same position of every index. */
  boolean hasSamePosition(JobRank other) {
    return tier == other.tier && NEWEST_FIRST.compare(this, other) == 0;
  }

  /** Returns the service of the first conflicting access, which every replay of the job runs. */
  String getService() {
    return job.services().isEmpty() ? "" : job.services().get(0);
  }
}
