package io.raceproof.controller.leader;

import io.raceproof.controller.state.Job;
import io.raceproof.controller.state.Priority;
import io.raceproof.protocol.witness.Anomaly;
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
    Priority priority,
    int familiarity,
    Anomaly anomaly,
    int congestedByteCount,
    long jobId,
    Job job,
    long appearanceMillis) {
  static final Comparator<JobRank> BEST_FIRST = JobRank::compareRanks;

  static final Comparator<JobRank> NEWEST_FIRST =
      (first, second) ->
          first.appearanceMillis == second.appearanceMillis
              ? compareRanks(first, second)
              : Long.compare(second.appearanceMillis, first.appearanceMillis);

  /** Returns a rank that precedes all others of {@code tier}. */
  static JobRank createFirst(Job job, JobTier tier) {
    return new JobRank(
        tier,
        SlotUsage.Cost.ZERO,
        JobTier.NEW_ANOMALY,
        /* usedSeconds= */ -1,
        /* replayCount= */ 0,
        job.priority(),
        /* familiarity= */ 0,
        job.witness().anomaly(),
        /* congestedByteCount= */ 0,
        job.id(),
        job,
        /* appearanceMillis= */ Long.MAX_VALUE);
  }

  /** A chain of comparators that also read the jobs took a fifth of a busy leader's time. */
  private static int compareRanks(JobRank first, JobRank second) {
    int order = Boolean.compare(first.baseTier.isBackground(), second.baseTier.isBackground());
    order = order != 0 ? order : first.cost.compareTo(second.cost);
    order = order != 0 ? order : first.baseTier.compareTo(second.baseTier);
    order = order != 0 ? order : Long.compare(first.usedSeconds, second.usedSeconds);
    order = order != 0 ? order : Long.compare(first.replayCount, second.replayCount);
    order = order != 0 ? order : first.priority.compareTo(second.priority);
    order = order != 0 ? order : Integer.compare(first.familiarity, second.familiarity);
    order = order != 0 ? order : first.anomaly.compareTo(second.anomaly);
    order =
        order != 0 ? order : Integer.compare(first.congestedByteCount, second.congestedByteCount);
    return order != 0 ? order : Long.compare(first.jobId, second.jobId);
  }

  /** Whether both ranks of one job put it at the same position of every index. */
  boolean hasSamePosition(JobRank other) {
    return tier == other.tier && NEWEST_FIRST.compare(this, other) == 0;
  }

  /** Returns the service of the first conflicting access, which every replay of the job runs. */
  String getService() {
    return job.services().isEmpty() ? "" : job.services().get(0);
  }
}
