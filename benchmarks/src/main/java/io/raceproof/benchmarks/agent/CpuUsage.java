package io.raceproof.benchmarks.agent;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

  /** Returns the usage since the start of {@code process}. */
  static CpuUsage readUsage(ProcessHandle process) throws IOException {
    double compilerMicros = 0;
    double gcMicros = 0;
    double exportMicros = 0;
    double contextSwitchCount = 0;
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
        double micros = Long.parseLong(statistics[0]) / 1000.0;
        contextSwitchCount += Double.parseDouble(statistics[2]);
        if (COMPILER_THREADS.matcher(name).lookingAt()) {
          compilerMicros += micros;
        } else if (GC_THREADS.matcher(name).lookingAt()) {
          gcMicros += micros;
        } else if (EXPORT_THREADS.matcher(name).lookingAt()) {
          exportMicros += micros;
        }
      }
    }
    double totalMicros = process.info().totalCpuDuration().orElseThrow().toNanos() / 1000.0;
    return new CpuUsage(totalMicros, compilerMicros, gcMicros, exportMicros, contextSwitchCount);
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
