package io.raceproof.controller.state;

import java.time.Duration;

/**
 * The verdicts on one witness class, and the backoff that follows from them. See
 * journal/replay-scheduling.md.
 *
 * @param replayCount verdicts for which service code ran or failed to run
 * @param orderedCount {@code Ordered} verdicts since the last replay; they leave the class untested
 * @param inconclusive whether the last replay could not decide and its candidate is gone
 */
public record ClassHistory(
    WitnessClass witnessClass,
    int replayCount,
    long lastReplayMillis,
    int orderedCount,
    long lastOrderedMillis,
    boolean inconclusive) {
  private static final Backoff ANOMALOUS =
      new Backoff(3, Duration.ofSeconds(4), Duration.ofMinutes(2));
  private static final Backoff ORDINARY =
      new Backoff(1, Duration.ofSeconds(16), Duration.ofHours(1));
  private static final Backoff ORDERED =
      new Backoff(4, Duration.ofSeconds(2), Duration.ofMinutes(10));

  /** At most as long as a collector keeps a refused witness, so that the last one is replayed. */
  private static final Backoff REPORTED =
      new Backoff(1, Duration.ofSeconds(8), Duration.ofMinutes(1));

  /** A later witness may give a proof, but each sample makes that less likely. */
  private static final Backoff UNPROVEN =
      new Backoff(1, Duration.ofSeconds(8), Duration.ofHours(1));

  private static final int IDLE_SPEEDUP = 8;

  /** Lower, because a reported race usually goes on, and its replays take longer. */
  private static final int REPORTED_IDLE_SPEEDUP = 2;

  /** What the replays of a signature have shown. */
  enum Sampling {
    CANDIDATE,
    ANOMALY,
    REPORT
  }

  /** No delay before the first {@code immediateCount} attempts, then a doubling one. */
  private record Backoff(int immediateCount, Duration initialDelay, Duration maxDelay) {
    long getDueMillis(int attemptCount, long lastAttemptMillis, int speedup) {
      if (attemptCount < immediateCount) {
        return 0;
      }
      long delayMillis =
          Math.min(
              maxDelay.toMillis(),
              initialDelay.toMillis() << Math.min(attemptCount - immediateCount, 20));
      return lastAttemptMillis + delayMillis / speedup;
    }
  }

  static ClassHistory createUntested(WitnessClass witnessClass) {
    return new ClassHistory(witnessClass, 0, 0, 0, 0, false);
  }

  /**
   * Returns the earliest time of the next replay, which is sooner when sandboxes are {@code idle}.
   */
  long getDueMillis(boolean idle, Sampling sampling) {
    int speedup = idle ? IDLE_SPEEDUP : 1;
    return Math.max(
        sampling != Sampling.CANDIDATE && witnessClass.isAnomalous()
            ? (sampling == Sampling.REPORT ? REPORTED : UNPROVEN)
                .getDueMillis(replayCount, lastReplayMillis, idle ? REPORTED_IDLE_SPEEDUP : 1)
            : getBackoff().getDueMillis(replayCount, lastReplayMillis, speedup),
        ORDERED.getDueMillis(orderedCount, lastOrderedMillis, speedup));
  }

  /** Returns how many witnesses of this class may be in the queue together. */
  public int getMaxQueuedCount() {
    return Math.max(1, getBackoff().immediateCount() - replayCount - orderedCount);
  }

  public boolean isUntested() {
    return replayCount == 0 && !isUsuallyOrdered();
  }

  boolean isUsuallyOrdered() {
    return orderedCount >= ORDERED.immediateCount();
  }

  ClassHistory withOrderedVerdict(long atMillis) {
    return new ClassHistory(
        witnessClass, replayCount, lastReplayMillis, orderedCount + 1, atMillis, inconclusive);
  }

  ClassHistory withReplay(long atMillis, boolean undecided) {
    return new ClassHistory(witnessClass, replayCount + 1, atMillis, 0, 0, undecided);
  }

  ClassHistory markInconclusive() {
    return new ClassHistory(
        witnessClass, replayCount, lastReplayMillis, orderedCount, lastOrderedMillis, true);
  }

  private Backoff getBackoff() {
    return witnessClass.isAnomalous() ? ANOMALOUS : ORDINARY;
  }
}
