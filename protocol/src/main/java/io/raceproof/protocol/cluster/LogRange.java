package io.raceproof.protocol.cluster;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * The collectors' logs hold every batch that they received after {@code deletedThroughMicros} and
 * before {@code nowMicros}. An empty lookup says nothing about any other batch.
 */
public record LogRange(long deletedThroughMicros, long nowMicros) {
  private static final long DEFAULT_RETENTION_MICROS = 105_000_000;

  /** Returns what collectors that do not state their range keep by default. */
  public static LogRange estimate() {
    long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    return new LogRange(nowMicros - DEFAULT_RETENTION_MICROS, nowMicros);
  }
}
