package com.woodvale.scenario;

import java.util.random.RandomGenerator;

/** Draws ranks from a Zipf distribution in constant memory, by rejection-inversion. Immutable. */
final class ZipfSampler {
  private final long rankCount;
  private final double exponent;
  private final double minArea;
  private final double maxArea;

  /** {@code exponent} must be positive and differ from 1. */
  ZipfSampler(long rankCount, double exponent) {
    this.rankCount = rankCount;
    this.exponent = exponent;
    this.minArea = integrateDensity(1.5) - 1;
    this.maxArea = integrateDensity(rankCount + 0.5);
  }

  /** Returns a rank from 1 to {@code rankCount}. */
  long sampleRank(RandomGenerator random) {
    while (true) {
      double area = random.nextDouble(minArea, maxArea);
      long rank =
          Math.max(
              1,
              Math.min(rankCount, Math.round(Math.pow(area * (1 - exponent), 1 / (1 - exponent)))));
      // The density is convex, so the area around a rank exceeds its weight. The excess is
      // rejected.
      if (area >= integrateDensity(rank + 0.5) - Math.pow((double) rank, -exponent)) {
        return rank;
      }
    }
  }

  private double integrateDensity(double x) {
    return Math.pow(x, 1 - exponent) / (1 - exponent);
  }
}
