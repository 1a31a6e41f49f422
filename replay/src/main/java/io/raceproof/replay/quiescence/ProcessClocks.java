package io.raceproof.replay.quiescence;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import org.slf4j.LoggerFactory;

/**
 * The CPU clocks of other processes. One call sums the run time of all of a process's threads in
 * nanoseconds, which procfs offers only for each thread or in ticks of 10 ms. Thread-safe.
 */
final class ProcessClocks {
  /** Linux encodes the clock of a process as {@code ~pid << 3 | CPUCLOCK_SCHED}. */
  private static final int CPUCLOCK_SCHED = 2;

  private static final boolean AVAILABLE = linkLibrary();

  private ProcessClocks() {}

  static boolean isAvailable() {
    return AVAILABLE;
  }

  /** Returns -1 if the process has exited. */
  static long readNanos(int processId) {
    long[] timespec = new long[2];
    return clock_gettime((~processId << 3) | CPUCLOCK_SCHED, timespec) == 0 ? timespec[0] * 1_000_000_000 + timespec[1] : -1;
  }

  private static boolean linkLibrary() {
    try {
      Native.register(ProcessClocks.class, Platform.C_LIBRARY_NAME);
      // A kernel emulation such as gVisor counts whole ticks, which would hide short runs.
      long ownNanos = readNanos((int) ProcessHandle.current().pid());
      return Platform.is64Bit() && ownNanos > 0 && ownNanos % 1000 != 0;
    } catch (LinkageError e) {
      LoggerFactory.getLogger(ProcessClocks.class).debug("steps read each thread's counters instead", e);
      return false;
    }
  }

  private static native int clock_gettime(int clockId, long[] timespec);
}
