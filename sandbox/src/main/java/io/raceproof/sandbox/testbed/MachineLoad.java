package io.raceproof.sandbox.testbed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Estimates the capacity that no sandbox or other program uses at this instant. */
public final class MachineLoad {
  private MachineLoad() {}

  /** Whether a quarter of the machine's memory is available. */
  public static boolean hasSpareMemory() {
    return readMemoryBytes("MemAvailable") > getTotalMemoryBytes() / 4;
  }

  /** Returns the memory of the machine, whatever limit a container has, or 0 if procfs lacks it. */
  public static long getTotalMemoryBytes() {
    return readMemoryBytes("MemTotal");
  }

  private static long readMemoryBytes(String fieldName) {
    try {
      Matcher field =
          Pattern.compile(fieldName + ":\\s*(\\d+) kB")
              .matcher(Files.readString(Path.of("/proc/meminfo")));
      return field.find() ? Long.parseLong(field.group(1)) * 1024 : 0;
    } catch (IOException e) {
      return 0;
    }
  }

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
