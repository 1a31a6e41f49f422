package io.raceproof.controller.leader;

import java.time.Duration;
import java.time.Instant;

/**
 * The time between two repeated offers, which follows what offers cost this leader. Callers hold
 * the state's lock.
 */
final class OfferSpacing {
  /** Offers may take one part in this many of one thread's time. */
  private static final int COST_FACTOR = 8;

  /** Even a slow leader gets 200 repeated offers per second, which is more than it can accept. */
  static final Duration MAX_SPACING = Duration.ofMillis(5);

  private static final Duration MEASUREMENT_INTERVAL = Duration.ofMillis(500);

  private Duration spacing = Duration.ZERO;
  private Duration measuredBusyTime = Duration.ZERO;
  private Instant nextMeasurementAt = Instant.MIN;
  private int offerCount;

  /** {@code busyTime} is the total duration of all earlier requests of offers. */
  void recordOffers(int count, Duration busyTime, Instant now) {
    if (offerCount > 0 && !now.isBefore(nextMeasurementAt)) {
      spacing = busyTime.minus(measuredBusyTime).multipliedBy(COST_FACTOR).dividedBy(offerCount);
      measuredBusyTime = busyTime;
      nextMeasurementAt = now.plus(MEASUREMENT_INTERVAL);
      offerCount = 0;
    }
    offerCount += count;
  }

  Duration getSpacing(Duration minSpacing) {
    if (spacing.compareTo(MAX_SPACING) > 0) {
      return MAX_SPACING;
    }
    return spacing.compareTo(minSpacing) > 0 ? spacing : minSpacing;
  }
}
