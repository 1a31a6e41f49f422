package io.raceproof.collector.ingest;

import java.util.ArrayDeque;
import java.util.Deque;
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

  /** Outlasts the garbage collections and compilations with which a catch-up starts. */
  private static final long MEASUREMENT_MICROS = 9_000_000;

  /**
   * A map change follows a stall of the watermark, and slows the analysis while the rebuild starts.
   * For this long after one, only a backlog of this size is an overload.
   */
  private static final long MAP_CHANGE_GRACE_MICROS = 30_000_000;

  private record Sample(long monotonicMicros, long lagMicros) {}

  /** Those of the current backlog, oldest first. */
  private final Deque<Sample> samples = new ArrayDeque<>();

  private long graceEndMicros = Long.MIN_VALUE;
  private long overloadedAtMicros;

  void startEpoch(long monotonicMicros) {
    graceEndMicros = monotonicMicros + MAP_CHANGE_GRACE_MICROS;
  }

  /**
   * Call it at every tick.
   *
   * @param reachedMicros the time that the analysis has reached, or {@link Long#MAX_VALUE} if it
   *     has no backlog
   */
  void updateLag(long reachedMicros, long wallMicros, long monotonicMicros) {
    if (reachedMicros == Long.MAX_VALUE) {
      samples.clear();
      overloadedAtMicros = 0;
      return;
    }
    if (overloadedAtMicros != 0) {
      overloadedAtMicros = reachedMicros;
      return;
    }
    long lagMicros = wallMicros - reachedMicros;
    samples.add(new Sample(monotonicMicros, lagMicros));
    if (samples.getFirst().monotonicMicros > monotonicMicros - MEASUREMENT_MICROS) {
      return;
    }
    Sample baseline = samples.removeFirst();
    double recoveryRate =
        (double) (baseline.lagMicros - lagMicros) / (monotonicMicros - baseline.monotonicMicros);
    if (lagMicros > (monotonicMicros < graceEndMicros ? MAP_CHANGE_GRACE_MICROS : MAX_LAG_MICROS)
        && lagMicros > recoveryRate * MAX_RECOVERY_MICROS) {
      overloadedAtMicros = reachedMicros;
      LOGGER.warn(
          "Analysis is {} ms behind and does not catch up, so the fleet samples",
          TimeUnit.MICROSECONDS.toMillis(lagMicros));
    }
  }

  /** Returns the time that an overloaded analysis has reached, or 0 once it has caught up. */
  long getOverloadedAtMicros() {
    return overloadedAtMicros;
  }
}
