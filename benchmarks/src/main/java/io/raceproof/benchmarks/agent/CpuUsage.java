package io.raceproof.benchmarks.agent;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;

/**
 * The CPU time of a JVM. The total includes the other times.
 *
 * @param gcMicros the time of the garbage collector's threads and the VM thread
 * @param exportMicros the time of either agent's own threads
 * @param contextSwitchCount how often a live thread was scheduled on a CPU
 */
record CpuUsage(
    double totalMicros,
    double compilerMicros,
    double gcMicros,
    double exportMicros,
    double contextSwitchCount) {
  // Linux truncates thread names to 15 characters.
  private static final Pattern COMPILER_THREADS = Pattern.compile("C[12] Compiler|Sweeper");
  private static final Pattern GC_THREADS = Pattern.compile("GC Thread|G1 |VM Thread");
  private static final Pattern EXPORT_THREADS =
      Pattern.compile("raceproof-|BatchSpan|OkHttp|okhttp|Okio");

  /** One thread's name and counters at its latest reading. */
  record ThreadUsage(String name, double micros, double contextSwitchCount) {}

  /** The JIT compiler's work does not recur in a long-lived service. */
  double getSteadyMicros() {
    return divideToTenths(totalMicros - compilerMicros, 1);
  }

  /**
   * Returns the usage since the start of {@code process}. The process's own counter has a
   * resolution of 10 ms, so this sums its threads' nanoseconds. {@code threadsById} keeps those
   * that have ended.
   */
  static CpuUsage readUsage(ProcessHandle process, Map<Path, ThreadUsage> threadsById)
      throws IOException {
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc", Long.toString(process.pid()), "task"))) {
      for (Path thread : threads) {
        String name;
        String[] statistics;
        try {
          name = Files.readString(thread.resolve("comm"));
          statistics = Files.readString(thread.resolve("schedstat")).strip().split(" ", -1);
        } catch (IOException failure) {
          if (Files.exists(thread)) {
            throw failure;
          }
          continue;
        }
        threadsById.put(
            thread,
            new ThreadUsage(
                name, Long.parseLong(statistics[0]) / 1000.0, Double.parseDouble(statistics[2])));
      }
    }
    Collection<ThreadUsage> usages = threadsById.values();
    return new CpuUsage(
        usages.stream().mapToDouble(ThreadUsage::micros).sum(),
        sumMicros(usages, COMPILER_THREADS),
        sumMicros(usages, GC_THREADS),
        sumMicros(usages, EXPORT_THREADS),
        usages.stream().mapToDouble(ThreadUsage::contextSwitchCount).sum());
  }

  private static double sumMicros(Collection<ThreadUsage> threads, Pattern names) {
    return threads.stream()
        .filter(thread -> names.matcher(thread.name).lookingAt())
        .mapToDouble(ThreadUsage::micros)
        .sum();
  }

  /** Returns the mean usage of the {@code requestCount} requests since {@code earlier}. */
  CpuUsage computeMeanSince(CpuUsage earlier, int requestCount) {
    return new CpuUsage(
        divideToTenths(totalMicros - earlier.totalMicros, requestCount),
        divideToTenths(compilerMicros - earlier.compilerMicros, requestCount),
        divideToTenths(gcMicros - earlier.gcMicros, requestCount),
        divideToTenths(exportMicros - earlier.exportMicros, requestCount),
        divideToTenths(contextSwitchCount - earlier.contextSwitchCount, requestCount));
  }

  static CpuUsage computeMean(List<CpuUsage> usages) {
    return new CpuUsage(
        computeMean(usages, CpuUsage::totalMicros),
        computeMean(usages, CpuUsage::compilerMicros),
        computeMean(usages, CpuUsage::gcMicros),
        computeMean(usages, CpuUsage::exportMicros),
        computeMean(usages, CpuUsage::contextSwitchCount));
  }

  private static double computeMean(List<CpuUsage> usages, ToDoubleFunction<CpuUsage> component) {
    return divideToTenths(usages.stream().mapToDouble(component).sum(), usages.size());
  }

  private static double divideToTenths(double dividend, int divisor) {
    return Math.round(10 * dividend / divisor) / 10.0;
  }
}
