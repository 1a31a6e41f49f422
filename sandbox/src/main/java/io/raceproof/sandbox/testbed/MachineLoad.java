package io.raceproof.sandbox.testbed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Estimates the CPU capacity that no sandbox or other program uses at this instant. */
final class MachineLoad {
  private MachineLoad() {}

  /**
   * Assumes that runnable threads are spread evenly over all CPUs. Returns 0 if procfs cannot tell.
   */
  static int countIdleCores() {
    try {
      // The fourth field is "runnable/total", and counts the calling thread.
      int runnableCount =
          Integer.parseInt(Files.readString(Path.of("/proc/loadavg")).split("[ /]", -1)[3]) - 1;
      long cpuCount =
          Files.readAllLines(Path.of("/proc/stat")).stream()
              .filter(line -> line.matches("cpu\\d.*"))
              .count();
      double idleShare = Math.max(0, 1 - (double) runnableCount / cpuCount);
      return (int) (Runtime.getRuntime().availableProcessors() * idleShare);
    } catch (IOException e) {
      return 0;
    }
  }
}
