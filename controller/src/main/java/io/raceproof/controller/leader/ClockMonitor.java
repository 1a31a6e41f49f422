package io.raceproof.controller.leader;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Detects a leader's clock that differs from the collectors' time. The state compares the leader's
 * timestamps with those of witnesses and of other leaders. One thread calls it.
 */
final class ClockMonitor {
  /** Exceeds the time that a collector's status can wait in the leader. */
  private static final Duration MAX_ERROR = Duration.ofSeconds(10);

  /** Covers several statuses of each collector. */
  private static final Duration MIN_ERROR_DURATION = Duration.ofSeconds(3);

  private @Nullable Instant errorStartAt;

  boolean hasLastingError(Instant now, Instant clusterTime) {
    if (Duration.between(now, clusterTime).abs().compareTo(MAX_ERROR) <= 0) {
      errorStartAt = null;
      return false;
    }
    if (errorStartAt == null) {
      errorStartAt = now;
    }
    return !now.isBefore(errorStartAt.plus(MIN_ERROR_DURATION));
  }
}
