package io.raceproof.analysis.window;

/** Arithmetic on one-second windows. */
public final class Windows {
  public static final long LENGTH_MICROS = 1_000_000;

  private Windows() {}

  /** Returns the first microsecond of the window that contains {@code micros}. */
  public static long getStart(long micros) {
    return Math.floorDiv(micros, LENGTH_MICROS) * LENGTH_MICROS;
  }

  /** Returns the last microsecond of the window that contains {@code micros}. */
  public static long getEnd(long micros) {
    return getStart(micros) + LENGTH_MICROS - 1;
  }
}
