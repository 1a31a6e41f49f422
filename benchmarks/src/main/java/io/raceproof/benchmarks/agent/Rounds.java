package io.raceproof.benchmarks.agent;

import io.raceproof.benchmarks.BenchOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** Warms up variants, and measures them in alternating rounds. */
final class Rounds {
  @Option(names = "--rate", description = "Requests per second.")
  private int rate = 2000;

  @Option(names = "--seconds", description = "Duration of one round of one variant.")
  private int seconds = 1;

  @Option(names = "--rounds", description = "Number of rounds.")
  private int roundCount = 15;

  @Option(names = "--warmup-seconds", description = "Limit on the wait for idle JIT compilers.")
  private int warmupSeconds = 120;

  void checkOptions() {
    BenchOptions.requirePositive("--rate", rate);
    BenchOptions.requirePositive("--seconds", seconds);
    BenchOptions.requirePositive("--rounds", roundCount);
    BenchOptions.requirePositive("--warmup-seconds", warmupSeconds);
  }

  private long getIntervalNanos() {
    return TimeUnit.SECONDS.toNanos(1) / rate;
  }

  private void warmUp(List<Variant> variants) throws InterruptedException, ExecutionException {
    callConcurrently(
        variants.stream()
            .<Callable<Variant>>map(
                variant ->
                    () -> {
                      variant.warmUp(
                          rate * seconds, getIntervalNanos(), Duration.ofSeconds(warmupSeconds));
                      return variant;
                    })
            .toList());
  }

  static <T> List<T> callConcurrently(List<Callable<T>> tasks)
      throws InterruptedException, ExecutionException {
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      List<T> results = new ArrayList<>();
      for (Future<T> result : executor.invokeAll(tasks)) {
        results.add(result.get());
      }
      return results;
    } finally {
      executor.shutdownNow();
    }
  }

  List<Variant.Result> measureVariants(List<Variant> variants)
      throws IOException, InterruptedException, ExecutionException {
    warmUp(variants);
    List<Variant> order = new ArrayList<>(variants);
    for (int round = 0; round < roundCount; round++) {
      System.err.println("bench: round " + (round + 1) + " of " + roundCount);
      for (Variant variant : order) {
        variant.measureRound(rate * seconds, getIntervalNanos());
      }
      Collections.rotate(order, 1);
    }
    List<Variant.Result> results = new ArrayList<>();
    for (Variant variant : variants) {
      results.add(variant.getResult());
    }
    return results;
  }

  static double computeMedianDifference(List<Double> values, List<Double> baseline) {
    return computeMedian(
        IntStream.range(0, values.size())
            .mapToObj(round -> values.get(round) - baseline.get(round))
            .toList());
  }

  static double computeMedian(List<Double> values) {
    return values.stream().sorted().toList().get(values.size() / 2);
  }
}
