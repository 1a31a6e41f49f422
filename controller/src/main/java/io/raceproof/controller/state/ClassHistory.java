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
  private static final int IDLE_SPEEDUP = 8;

  /** No delay before the first {@code immediateCount} attempts, then a doubling one. */
  private record Backoff(int immediateCount, Duration initialDelay, Duration maxDelay) {
    long getDueMillis(int attemptCount, long lastAttemptMillis, boolean idle) {
      if (attemptCount < immediateCount) {
        return 0;
      }
      long delayMillis =
          Math.min(
              maxDelay.toMillis(),
              initialDelay.toMillis() << Math.min(attemptCount - immediateCount, 20));
      return lastAttemptMillis + delayMillis / (idle ? IDLE_SPEEDUP : 1);
    }
  }

  static ClassHistory createUntested(WitnessClass witnessClass) {
    return new ClassHistory(witnessClass, 0, 0, 0, 0, false);
  }

  /**
   * Returns the earliest time of the next replay, which is sooner when sandboxes are {@code idle}.
   */
  public long getDueMillis(boolean idle) {
    return Math.max(
        getBackoff().getDueMillis(replayCount, lastReplayMillis, idle),
        ORDERED.getDueMillis(orderedCount, lastOrderedMillis, idle));
  }

  /** Returns how many witnesses of this class may be in the queue together. */
  public int getMaxQueuedCount() {
    return Math.max(1, getBackoff().immediateCount() - replayCount - orderedCount);
  }

  boolean isUntested() {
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

  private Backoff getBackoff() {
    return witnessClass.isAnomalous() ? ANOMALOUS : ORDINARY;
  }
}
