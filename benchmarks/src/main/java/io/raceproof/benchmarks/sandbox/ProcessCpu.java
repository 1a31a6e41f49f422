package io.raceproof.benchmarks.sandbox;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/** The CPU time of processes, including that of their children that have ended. */
public final class ProcessCpu {
  private static final double TICKS_PER_SECOND = 100;

  private ProcessCpu() {}

  public static double readSeconds(Stream<ProcessHandle> processes) {
    return processes.mapToLong(ProcessCpu::readTicks).sum() / TICKS_PER_SECOND;
  }

  /** Sums utime, stime, cutime and cstime. */
  private static long readTicks(ProcessHandle process) {
    try {
      String stat = Files.readString(Path.of("/proc/" + process.pid(), "stat"));
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      return Arrays.stream(fields, 11, 15).mapToLong(Long::parseLong).sum();
    } catch (IOException exited) {
      // Its time has moved to its parent.
      return 0;
    }
  }
}
