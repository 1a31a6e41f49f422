package io.raceproof.controller.state;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Converts between instants and the microseconds since the epoch that events carry. */
public final class EpochMicros {
  private EpochMicros() {}

  public static long of(Instant instant) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, instant);
  }

  public static Instant toInstant(long micros) {
    return Instant.ofEpochMilli(micros / 1000);
  }
}
