package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Job;
import io.raceproof.controller.state.Priority;

/**
 * How full the replay queue is. Less urgent jobs stop earlier, which reserves capacity for the more
 * urgent ones.
 *
 * @param usedCount the number of jobs, in which a large candidate counts as several
 */
record QueueCapacity(int usedCount, int repeatedAnomalyCount, int slotCount) {
  static final int MAX_JOB_COUNT = 4096;
  private static final int EIGHTH = MAX_JOB_COUNT / 8;

  /** Bounds the queued candidates at about 512 MiB. */
  private static final int BYTES_PER_JOB = 128 << 10;

  static QueueCapacity measureQueue(ControllerState state, int slotCount) {
    long byteCount = 0;
    int repeatedAnomalyCount = 0;
    for (Job job : state.getJobs().listJobs()) {
      byteCount += job.priority() == Priority.RERUN ? 0 : job.candidate().byteCount();
      repeatedAnomalyCount += job.priority() == Priority.REPEATED_ANOMALY ? 1 : 0;
    }
    return new QueueCapacity(
        Math.max(state.getJobs().listJobs().size(), (int) (byteCount / BYTES_PER_JOB)),
        repeatedAnomalyCount,
        slotCount);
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
