package io.raceproof.benchmarks.traffic;

/** Zipf 0.99 over 10 million keys, by the inverse of the continuous distribution function. */
final class ZipfKeys {
  private static final double POWER = 1 - 0.99;
  private static final double LOWER = Math.pow(0.5, POWER);
  private static final double RANGE = Math.pow(10_000_000.5, POWER) - LOWER;

  private ZipfKeys() {}

  /** Returns the rank, from 1, that the uniformly distributed {@code randomBits} select. */
  static long getRank(long randomBits) {
    return Math.round(Math.pow(LOWER + RANGE * (randomBits >>> 11) * 0x1.0p-53, 1 / POWER));
  }
}
