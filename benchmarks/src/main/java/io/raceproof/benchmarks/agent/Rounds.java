package io.raceproof.benchmarks.agent;

import io.raceproof.benchmarks.BenchOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Option;

/** Warms up variants, and measures them in alternating rounds. */
final class Rounds {
  private static final int DISCARDED_ROUND_COUNT = 2;
  private static final long FLUSH_MILLIS = 2000;

  @Option(names = "--rate", description = "Requests per second.")
  private int rate = 2000;

  @Option(names = "--seconds", description = "Duration of one round of one variant.")
  private int seconds = 1;

  @Option(names = "--rounds", description = "Number of rounds.")
  private int roundCount = 15;

  @Option(names = "--warmup-seconds", description = "Limit on the wait for idle JIT compilers.")
  private int warmupSeconds = 120;

  @Option(
      names = "--forks",
      description = "Processes for each variant. Their compiled code differs.")
  private int forkCount = 2;

  @Option(names = "--max-lines", description = "Limit on the lines of 100 bytes in a request.")
  private int maxLineCount = CartLoad.Settings.DEFAULT_MAX_LINE_COUNT;

  void checkOptions() {
    BenchOptions.requirePositive("--forks", forkCount);
    BenchOptions.requirePositive("--max-lines", maxLineCount);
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

  /** Returns a result for each specification, with the rounds of all its processes. */
  List<Variant.Result> measureVariants(
      List<Variant.Specification> specifications, Dependencies dependencies, long seed)
      throws IOException, InterruptedException, ExecutionException {
    CartLoad.Settings loadSettings = new CartLoad.Settings(seed, maxLineCount);
    List<Variant> variants = new ArrayList<>();
    try {
      for (int fork = 0; fork < forkCount; fork++) {
        for (Variant.Specification specification : specifications) {
          variants.add(new Variant(specification, dependencies, loadSettings));
        }
      }
      warmUp(variants);
      CpuSets cpus = CpuSets.readAllowed();
      cpus.pinToLoadCpus(ProcessHandle.current());
      cpus.pinToLoadCpus(dependencies.getRedisProcess());
      try {
        runRounds(variants, cpus, dependencies, seed);
      } finally {
        cpus.unpinProcess(ProcessHandle.current());
      }
      // Closing kills a process with the events that it has not sent.
      Thread.sleep(FLUSH_MILLIS);
      List<Variant.Result> results = new ArrayList<>();
      for (Variant.Specification specification : specifications) {
        results.add(
            Variant.combineResults(
                variants.stream()
                    .filter(variant -> variant.hasSpecification(specification))
                    .toList()));
      }
      return results;
    } finally {
      variants.forEach(Variant::close);
    }
  }

  /** The first rounds are discarded: pinning and the pauses between rounds deoptimize code. */
  private void runRounds(List<Variant> variants, CpuSets cpus, Dependencies dependencies, long seed)
      throws IOException, InterruptedException, ExecutionException {
    for (Variant variant : variants) {
      cpus.pinToServiceCpus(variant.getProcess());
    }
    List<Variant> order = new ArrayList<>(variants);
    Random random = new Random(seed);
    for (int round = -DISCARDED_ROUND_COUNT; round < roundCount; round++) {
      if (round == 0) {
        // An agent may drop events while the warm-up overloads it.
        Thread.sleep(FLUSH_MILLIS);
        dependencies.resetCounts();
        variants.forEach(Variant::discardRounds);
        System.err.println("bench: measuring " + roundCount + " rounds");
      }
      for (Variant variant : order) {
        variant.measureRound(rate * seconds, getIntervalNanos());
      }
      Collections.shuffle(order, random);
    }
  }
}
