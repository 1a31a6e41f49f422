package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.JobTotals;
import io.raceproof.controller.state.Priority;
import io.raceproof.protocol.witness.Backlogs;
import io.raceproof.protocol.witness.Witness;

/**
 * How full the replay queue is. Less urgent jobs stop earlier, which reserves capacity for the more
 * urgent ones. An untested class whose witness is about to expire has an overflow, which takes no
 * capacity from the others.
 *
 * @param usedCount the number of jobs outside the overflow, in which a large candidate counts as
 *     several
 * @param suspectCount the same without the likely harmless jobs, which take no capacity from an
 *     untested class
 * @param totalCount the same for all jobs
 */
record QueueCapacity(
    int usedCount,
    int suspectCount,
    int totalCount,
    int repeatedAnomalyCount,
    int resampleCount,
    int slotCount) {
  private static final int MIN_JOB_LIMIT = 4096;

  /** Bounds the state. A job and its signature take at least 2 KiB of heap. */
  private static final int MAX_JOB_LIMIT = 128 << 10;

  /** About two minutes of warm refutations. */
  private static final int JOBS_PER_SLOT = 128;

  private static final int MAX_OVERFLOW_FACTOR = 4;

  /** Bounds the candidates outside the overflow at 512 MiB for the smallest limit. */
  private static final int BYTES_PER_JOB = 128 << 10;

  /** Stays free for the Raft log, and for a collector's log on the same disk. */
  private static final long RESERVED_DISK_BYTES = 256 << 20;

  /** Lets the queue work on a disk that others have nearly filled. */
  private static final long MIN_QUEUE_BYTES = 32 << 20;

  private static final int RESAMPLES_PER_SLOT = 4;

  /** On a small disk each byte weighs more, so that the queue takes at most half of the space. */
  static QueueCapacity measureQueue(ControllerState state, int slotCount, long freeBytes) {
    JobTotals totals = state.getJobs().getTotals();
    long maxBytes =
        Math.max(MIN_QUEUE_BYTES, (totals.byteCount() + freeBytes - RESERVED_DISK_BYTES) / 2);
    long bytesPerJob = Math.min(BYTES_PER_JOB, maxBytes / computeTotalLimit(slotCount));
    return new QueueCapacity(
        weighJobs(
            totals.jobCount() - totals.overflowCount(),
            totals.byteCount() - totals.overflowByteCount(),
            bytesPerJob),
        weighJobs(
            totals.jobCount() - totals.overflowCount() - totals.harmlessCount(),
            totals.byteCount() - totals.overflowByteCount() - totals.harmlessByteCount(),
            bytesPerJob),
        weighJobs(totals.jobCount(), totals.byteCount(), bytesPerJob),
        totals.repeatedAnomalyCount(),
        totals.resampleCount(),
        slotCount);
  }

  /** Returns the number of jobs outside the overflow that {@code slotCount} slots allow. */
  static int computeJobLimit(int slotCount) {
    return Math.max(MIN_JOB_LIMIT, Math.min(MAX_JOB_LIMIT, JOBS_PER_SLOT * slotCount));
  }

  private static int weighJobs(int jobCount, long byteCount, long bytesPerJob) {
    return Math.max(jobCount, (int) (byteCount / bytesPerJob));
  }

  boolean canAdmitSpare() {
    return totalCount < computeJobLimit(slotCount);
  }

  /** Resamples correct wrong refutations, so a few may wait beside any backlog. */
  boolean canAdmitResample() {
    return resampleCount < RESAMPLES_PER_SLOT * slotCount && !isOverflowFull();
  }

  /** Classes that resemble a representative stop early, which saves their assembly. */
  boolean canAdmitSample(Representatives.Novelty novelty, int reservationCount) {
    return switch (novelty) {
      case CODE -> true;
      case CALLER -> totalCount + reservationCount < computeJobLimit(slotCount) / 2;
      case COMBINATION -> totalCount + reservationCount < computeJobLimit(slotCount) / 4;
    };
  }

  /** Such samples leave a quarter of the overflow to new code. */
  boolean canAdmitExpiringSample(long predictedVerdictCount, int reservationCount) {
    return totalCount + reservationCount
        < Math.min(predictedVerdictCount, computeTotalLimit(slotCount) * 3L / 4);
  }

  boolean isOverflowFull() {
    return totalCount >= computeTotalLimit(slotCount);
  }

  /**
   * Jobs in {@code backlogs} extend the overflow for the witnesses outside them. Rare sites on a
   * backlog's own key get half of that extension.
   */
  boolean canBypassBacklogs(Backlogs backlogs, Witness witness) {
    int extensionCount = Math.min(MIN_JOB_LIMIT, backlogs.getWitnessCount());
    return backlogs.containsWitness(witness)
        ? backlogs.hasRareSites(witness)
            && totalCount < computeTotalLimit(slotCount) + extensionCount / 2
        : totalCount < computeTotalLimit(slotCount) + extensionCount;
  }

  /** {@code recent} is whether the job's class appeared recently. */
  boolean canAdmit(Priority priority, boolean recent, int reservationCount) {
    int eighth = computeJobLimit(slotCount) / 8;
    int limit =
        switch (priority) {
          case NEW_ANOMALY -> (recent ? 8 : 7) * eighth;
          case NEW_CLASS, RERUN -> (recent ? 6 : 5) * eighth;
          case REPEATED_ANOMALY -> repeatedAnomalyCount < eighth ? 7 * eighth : 0;
          case RESAMPLE -> Math.min(RESAMPLES_PER_SLOT * slotCount, 4 * eighth);
        };
    return (priority.isUntested() ? suspectCount : usedCount) + reservationCount < limit;
  }

  private static int computeTotalLimit(int slotCount) {
    return Math.min(2 * MAX_JOB_LIMIT, MAX_OVERFLOW_FACTOR * computeJobLimit(slotCount));
  }
}
