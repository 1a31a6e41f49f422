package io.raceproof.collector.ingest;

import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether stored batches wait for the analysis because it lacks capacity. A backlog that
 * shrinks fast enough, as after a stalled watermark, is no overload. Not thread-safe.
 */
final class AnalysisLag {
  /** A smaller backlog is never an overload. */
  static final long MAX_LAG_MICROS = 10_000_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(AnalysisLag.class);

  /** Sampling loses races and a backlog only delays them, so a slow recovery is preferred. */
  private static final long MAX_RECOVERY_MICROS = 120_000_000;

  private static final long MEASUREMENT_MICROS = 3_000_000;

  private boolean measuring;
  private long measuredAtMicros;
  private long measuredLagMicros;
  private long overloadedAtMicros;

  /**
   * Call it at every tick.
   *
   * @param reachedMicros the time that the analysis has reached, or {@link Long#MAX_VALUE} if it
   *     has no backlog
   */
  void updateLag(long reachedMicros, long wallMicros, long monotonicMicros) {
    if (reachedMicros == Long.MAX_VALUE) {
      measuring = false;
      overloadedAtMicros = 0;
      return;
    }
    long lagMicros = wallMicros - reachedMicros;
    long elapsedMicros = monotonicMicros - measuredAtMicros;
    if (overloadedAtMicros != 0) {
      overloadedAtMicros = reachedMicros;
    } else if (!measuring || elapsedMicros >= MEASUREMENT_MICROS) {
      double recoveryRate = (double) (measuredLagMicros - lagMicros) / elapsedMicros;
      if (measuring
          && lagMicros > MAX_LAG_MICROS
          && lagMicros > recoveryRate * MAX_RECOVERY_MICROS) {
        overloadedAtMicros = reachedMicros;
        LOGGER.warn(
            "Analysis is {} ms behind and does not catch up, so the fleet samples",
            TimeUnit.MICROSECONDS.toMillis(lagMicros));
      }
      measuring = true;
      measuredAtMicros = monotonicMicros;
      measuredLagMicros = lagMicros;
    }
  }

  /** Returns the time that an overloaded analysis has reached, or 0 once it has caught up. */
  long getOverloadedAtMicros() {
    return overloadedAtMicros;
  }
}
