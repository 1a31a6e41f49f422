package io.raceproof.controller.leader;

import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The factor on each {@link Reservations.Quota}. Like a congestion window, it grows while accepted
 * candidates are stored promptly and halves when none is, so collectors upload only as many as the
 * controllers can take. Callers hold the state's lock.
 */
final class QuotaScale {
  static final Duration TARGET_DELAY = Duration.ofMillis(500);
  static final double MIN_FACTOR = 0.125;

  /** The factor doubles with each quota's worth of prompt candidates. */
  private static final double FAST_INCREMENT = 1.0 / 64;

  /** Near a factor that was too large, it grows more slowly. */
  private static final double SLOW_INCREMENT = FAST_INCREMENT / 4;

  /**
   * A shorter run of slow candidates comes from a pause or a burst, which fewer offers do not cure.
   */
  private static final Duration MIN_CONGESTION = Duration.ofSeconds(1);

  /**
   * Candidates that were accepted before a decrease still arrive for about this long, because they
   * wait for deliveries.
   */
  private static final Duration DECREASE_INTERVAL = Duration.ofSeconds(5);

  private static final Duration CONGESTION_LIFETIME = Duration.ofSeconds(30);
  private static final Duration EXHAUSTION_LIFETIME = Duration.ofSeconds(2);

  private double factor = 1;
  private double maxFactor = 1;
  private Instant exhaustedAt = Instant.EPOCH;
  private Instant decreasedAt = Instant.EPOCH;

  /** The end of the first slow candidate since the last prompt one. */
  private @Nullable Instant slowSince;

  double getFactor() {
    return factor;
  }

  boolean isCongested(Instant now) {
    return now.isBefore(decreasedAt.plus(CONGESTION_LIFETIME));
  }

  void setMaxFactor(int newMaxFactor) {
    maxFactor = newMaxFactor;
    factor = Math.min(factor, maxFactor);
  }

  /** Only a factor that limits the offers grows above 1, because no larger one has been tested. */
  void recordExhaustion(Instant now) {
    exhaustedAt = now;
  }

  /** {@code delay} is how long a candidate waited for the leader and its storage. */
  void recordCandidate(Duration delay, Instant now) {
    if (delay.compareTo(TARGET_DELAY) > 0) {
      slowSince = Objects.requireNonNullElse(slowSince, now);
      if (!now.isBefore(slowSince.plus(MIN_CONGESTION))
          && !now.isBefore(decreasedAt.plus(DECREASE_INTERVAL))) {
        decreasedAt = now;
        factor = Math.max(MIN_FACTOR, factor / 2);
      }
      return;
    }
    slowSince = null;
    if (factor < 1 || now.isBefore(exhaustedAt.plus(EXHAUSTION_LIFETIME))) {
      factor = Math.min(maxFactor, factor + (isCongested(now) ? SLOW_INCREMENT : FAST_INCREMENT));
    }
  }
}
