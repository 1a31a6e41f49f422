package io.raceproof.faulttest.history;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Times in microseconds since the epoch. */
public final class Micros {
  public static final long SECOND = 1_000_000;

  private Micros() {}

  public static long readClock() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  public static String formatTime(long micros) {
    return Instant.ofEpochMilli(micros / 1000).toString();
  }
}
