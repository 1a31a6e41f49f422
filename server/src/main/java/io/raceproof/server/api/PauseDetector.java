package io.raceproof.server.api;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Notices that this process was paused, so that the requests which it reads next may have waited in
 * their sockets for as long. Thread-safe.
 */
final class PauseDetector {
  static final Duration TICK_INTERVAL = Duration.ofMillis(250);

  private static final long MIN_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** A resumed process has read its waiting requests after this time. */
  private static final long BACKLOG_NANOS = Duration.ofSeconds(2).toNanos();

  private final LongSupplier clock;
  private long lastTickNanos;
  private long pauseStartNanos;
  private long pauseEndNanos;

  PauseDetector(LongSupplier clock) {
    this.clock = clock;
    lastTickNanos = clock.getAsLong();
    pauseStartNanos = lastTickNanos - BACKLOG_NANOS;
    pauseEndNanos = pauseStartNanos;
  }

  /** Call this every {@link #TICK_INTERVAL}. */
  synchronized void recordTick() {
    long nowNanos = clock.getAsLong();
    if (nowNanos - lastTickNanos >= MIN_PAUSE_NANOS) {
      if (lastTickNanos - pauseEndNanos >= BACKLOG_NANOS) {
        pauseStartNanos = lastTickNanos;
      }
      pauseEndNanos = nowNanos;
    }
    lastTickNanos = nowNanos;
  }

  /** Returns the earliest time at which a request that is read now may have arrived. */
  synchronized long getEarliestArrivalNanos() {
    recordTick();
    return lastTickNanos - pauseEndNanos < BACKLOG_NANOS ? pauseStartNanos : lastTickNanos;
  }
}
