package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Job;
import io.raceproof.controller.state.Priority;
import io.raceproof.protocol.witness.Backlogs;
import io.raceproof.protocol.witness.Witness;
import java.time.Instant;

/**
 * How full the replay queue is. Less urgent jobs stop earlier, which reserves capacity for the more
 * urgent ones. An untested class whose witness is about to expire has an overflow, which takes no
 * capacity from the others.
 *
 * @param usedCount the number of jobs outside the overflow, in which a large candidate counts as
 *     several
 * @param totalCount the same for all jobs
 */
record QueueCapacity(int usedCount, int totalCount, int repeatedAnomalyCount, int slotCount) {
  static final int MAX_JOB_COUNT = 4096;
  static final int MAX_TOTAL_COUNT = 4 * MAX_JOB_COUNT;

  /** Collectors offer a class's newest witness, and keep it for at least twice this long. */
  private static final long EXPIRING_AGE_MILLIS = 30_000;

  /** The {@link Backlogs#getRank} of sites with up to 15 witnesses in the backlogs. */
  private static final int MAX_RARE_SITE_RANK = 5;

  private static final int EIGHTH = MAX_JOB_COUNT / 8;

  /** Bounds the candidates outside the overflow at about 512 MiB. */
  private static final int BYTES_PER_JOB = 128 << 10;

  static QueueCapacity measureQueue(ControllerState state, int slotCount) {
    int jobCount = state.getJobs().listJobs().size();
    long byteCount = 0;
    int overflowJobCount = 0;
    long overflowByteCount = 0;
    int repeatedAnomalyCount = 0;
    for (Job job : state.getJobs().listJobs()) {
      byteCount += job.priority() == Priority.RERUN ? 0 : job.candidate().byteCount();
      repeatedAnomalyCount += job.priority() == Priority.REPEATED_ANOMALY ? 1 : 0;
      if (isExpiring(job.witness(), job.enqueuedAt()) && isUntested(state, job)) {
        overflowJobCount++;
        overflowByteCount += job.candidate().byteCount();
      }
    }
    return new QueueCapacity(
        weighJobs(jobCount - overflowJobCount, byteCount - overflowByteCount),
        weighJobs(jobCount, byteCount),
        repeatedAnomalyCount,
        slotCount);
  }

  /** Whether the class of {@code witness} has not recurred, so that a refusal may lose it. */
  static boolean isExpiring(Witness witness, Instant now) {
    return now.toEpochMilli() - witness.endMicros() / 1000 >= EXPIRING_AGE_MILLIS;
  }

  private static boolean isUntested(ControllerState state, Job job) {
    return job.priority().isUntested()
        || (job.priority() == Priority.RESAMPLE
            && state
                .getSignatures()
                .findHistory(job.groupId())
                .filter(history -> history.getClassHistory(job.witness()).isUntested())
                .isPresent());
  }

  private static int weighJobs(int jobCount, long byteCount) {
    return Math.max(jobCount, (int) (byteCount / BYTES_PER_JOB));
  }

  boolean canAdmitSpare() {
    return totalCount < MAX_JOB_COUNT;
  }

  boolean isOverflowFull() {
    return totalCount >= MAX_TOTAL_COUNT;
  }

  /**
   * Jobs in {@link Backlogs} extend the overflow for the witnesses outside them. Rare sites on a
   * backlog's own key get half of that extension.
   */
  boolean canBypassBacklogs(ControllerState state, Witness witness) {
    Backlogs backlogs =
        new Backlogs(state.getJobs().listJobs().stream().map(Job::witness).toList());
    int extensionCount = Math.min(MAX_JOB_COUNT, backlogs.getWitnessCount());
    return backlogs.containsWitness(witness)
        ? backlogs.getRank(witness) <= MAX_RARE_SITE_RANK
            && totalCount < MAX_TOTAL_COUNT + extensionCount / 2
        : totalCount < MAX_TOTAL_COUNT + extensionCount;
  }

  /** {@code recent} is whether the job's class appeared recently. */
  boolean canAdmit(Priority priority, boolean recent, int reservationCount) {
    int limit =
        switch (priority) {
          case NEW_ANOMALY -> (recent ? 8 : 7) * EIGHTH;
          case NEW_CLASS, RERUN -> (recent ? 6 : 5) * EIGHTH;
          case REPEATED_ANOMALY -> repeatedAnomalyCount < EIGHTH ? 7 * EIGHTH : 0;
          case RESAMPLE -> Math.min(4 * slotCount, 4 * EIGHTH);
        };
    return usedCount + reservationCount < limit;
  }
}
