package io.raceproof.protocol.clock;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Notices that this process was paused, by a gap between its ticks. Thread-safe. */
public final class PauseDetector {
  public static final Duration TICK_INTERVAL = Duration.ofMillis(250);

  private static final long MIN_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** A shorter pause, as on saturated cores, is well within the timeouts of a replay. */
  private static final long MIN_LONG_PAUSE_NANOS = Duration.ofSeconds(3).toNanos();

  /** A resumed process has read its waiting requests after this time. */
  private static final long BACKLOG_NANOS = Duration.ofSeconds(2).toNanos();

  private final LongSupplier clock;
  private long lastTickNanos;
  private long pauseStartNanos;
  private long pauseEndNanos;
  private long longPauseCount;

  public PauseDetector(LongSupplier clock) {
    this.clock = clock;
    lastTickNanos = clock.getAsLong();
    pauseStartNanos = lastTickNanos - BACKLOG_NANOS;
    pauseEndNanos = pauseStartNanos;
  }

  /** Call this every {@link #TICK_INTERVAL}. */
  public synchronized void recordTick() {
    long nowNanos = clock.getAsLong();
    if (nowNanos - lastTickNanos >= MIN_PAUSE_NANOS) {
      if (lastTickNanos - pauseEndNanos >= BACKLOG_NANOS) {
        pauseStartNanos = lastTickNanos;
      }
      pauseEndNanos = nowNanos;
    }
    if (nowNanos - lastTickNanos >= MIN_LONG_PAUSE_NANOS) {
      longPauseCount++;
    }
    lastTickNanos = nowNanos;
  }

  /** Counts the pauses of 3 s or more, including one that has only just ended. */
  public synchronized long countLongPauses() {
    recordTick();
    return longPauseCount;
  }

  /** Whether requests from the last pause may still be waiting. */
  public synchronized boolean hasBacklog() {
    recordTick();
    return lastTickNanos - pauseEndNanos < BACKLOG_NANOS;
  }

  /** Returns the earliest time at which a request that is read now may have arrived. */
  public synchronized long getEarliestArrivalNanos() {
    return hasBacklog() ? pauseStartNanos : lastTickNanos;
  }
}
