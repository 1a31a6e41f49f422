package io.raceproof.benchmarks.agent;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A mean without the highest and the lowest fifth of the samples, and its standard error. */
record Estimate(double value, double standardError) {
  private static final double TRIMMED_SHARE = 0.2;

  /** The error is Tukey and McLaughlin's, from the variance of the winsorized samples. */
  static Estimate of(List<Double> samples) {
    double[] sorted = samples.stream().mapToDouble(Double::doubleValue).sorted().toArray();
    int count = sorted.length;
    int first = (int) (count * TRIMMED_SHARE);
    int last = count - 1 - first;
    double[] winsorized =
        IntStream.range(0, count)
            .mapToDouble(index -> sorted[Math.max(first, Math.min(last, index))])
            .toArray();
    double winsorizedMean = Arrays.stream(winsorized).sum() / count;
    double squareSum =
        Arrays.stream(winsorized).map(value -> Math.pow(value - winsorizedMean, 2)).sum();
    int keptCount = last - first + 1;
    return new Estimate(
        roundToTenths(Arrays.stream(sorted, first, last + 1).sum() / keptCount),
        roundToTenths(Math.sqrt(squareSum / keptCount / Math.max(1, keptCount - 1))));
  }

  /** Pairs the samples of each round, which cancels the machine's drift. */
  static Estimate ofDifference(List<Double> samples, List<Double> baseline) {
    return of(
        IntStream.range(0, samples.size())
            .mapToObj(index -> samples.get(index) - baseline.get(index))
            .toList());
  }

  private static double roundToTenths(double value) {
    return Math.round(10 * value) / 10.0;
  }
}
