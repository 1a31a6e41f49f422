package io.raceproof.collector;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The tunable limits of a collector.
 *
 * @param copyCount fsynced copies before an acknowledgement: 2, or 1 for a cluster that accepts
 *     losing acknowledged events with a disk
 * @param horizon how long a request's read stays open for a later write
 * @param windowDeadline the delay after a window's end from which its batches are late
 * @param recoveryTime retention beyond {@code horizon} and {@code windowDeadline}
 * @param maxLogBytes the log size from which batches are refused
 * @param memoryBytes the heap size from which queue and shard limits are derived
 */
public record CollectorSettings(
    int copyCount,
    Duration horizon,
    Duration windowDeadline,
    Duration recoveryTime,
    long maxLogBytes,
    long memoryBytes) {
  public static final CollectorSettings DEFAULT =
      new CollectorSettings(
          2,
          Duration.ofMinutes(1),
          Duration.ofSeconds(15),
          Duration.ofSeconds(30),
          64L << 30,
          Runtime.getRuntime().maxMemory());

  public CollectorSettings {
    if (copyCount != 1 && copyCount != 2) {
      throw new IllegalArgumentException("copyCount must be 1 or 2, found " + copyCount);
    }
    requirePositive("horizon", horizon.toMillis());
    requirePositive("windowDeadline", windowDeadline.toMillis());
    requirePositive("recoveryTime", recoveryTime.toMillis());
    requirePositive("maxLogBytes", maxLogBytes);
    requirePositive("memoryBytes", memoryBytes);
  }

  public CollectorSettings withCopyCount(int count) {
    return new CollectorSettings(
        count, horizon, windowDeadline, recoveryTime, maxLogBytes, memoryBytes);
  }

  public CollectorSettings withRetention(
      Duration newHorizon, Duration newWindowDeadline, Duration newRecoveryTime) {
    return new CollectorSettings(
        copyCount, newHorizon, newWindowDeadline, newRecoveryTime, maxLogBytes, memoryBytes);
  }

  public CollectorSettings withMaxLogBytes(long byteCount) {
    return new CollectorSettings(
        copyCount, horizon, windowDeadline, recoveryTime, byteCount, memoryBytes);
  }

  public CollectorSettings withMemoryBytes(long byteCount) {
    return new CollectorSettings(
        copyCount, horizon, windowDeadline, recoveryTime, maxLogBytes, byteCount);
  }

  /** Returns how long a batch stays in the log after analysis has passed it. */
  public long getRetentionMicros() {
    return TimeUnit.MICROSECONDS.convert(horizon.plus(windowDeadline).plus(recoveryTime));
  }

  /** Returns the limit of each of a collector's queues of batches. */
  public long getQueueBytes() {
    return Math.min(memoryBytes / 32, 64L << 20);
  }

  public long getWindowDeadlineMicros() {
    return TimeUnit.MICROSECONDS.convert(windowDeadline);
  }

  private static void requirePositive(String name, long value) {
    if (value <= 0) {
      throw new IllegalArgumentException(name + " must be positive, found " + value);
    }
  }
}
