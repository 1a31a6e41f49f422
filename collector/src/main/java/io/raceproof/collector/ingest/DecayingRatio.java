package io.raceproof.collector.ingest;

/** A ratio of two sums whose terms decay exponentially with their age. Not thread-safe. */
public final class DecayingRatio {
  /** Far above the range in which a quotient of doubles loses precision. */
  private static final double MIN_DENOMINATOR = 1e-100;

  private final double timeConstantMicros;
  private double numerator;
  private double denominator;

  public DecayingRatio(long timeConstantMicros) {
    this.timeConstantMicros = timeConstantMicros;
  }

  public void addTerms(double numeratorTerm, long denominatorTerm) {
    numerator += numeratorTerm;
    denominator += (double) denominatorTerm;
  }

  /** Lowers the weight of the terms so far, which leaves the ratio unchanged. */
  public void decayTerms(long elapsedMicros) {
    double factor = Math.exp(-elapsedMicros / timeConstantMicros);
    if (denominator * factor > MIN_DENOMINATOR) {
      numerator *= factor;
      denominator *= factor;
    }
  }

  /** Returns the decayed sum of the denominators. */
  double getWeight() {
    return denominator;
  }

  /** Returns 0 before the first term. */
  public double getRatio() {
    return denominator == 0 ? 0 : numerator / denominator;
  }
}
