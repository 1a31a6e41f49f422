package io.raceproof.controller.raft;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Finds out whether this process is slow because of its own load, which would follow the leadership
 * to a colder controller. Confined to one thread.
 */
final class CpuSaturation {
  private static final long SPIN_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final double MIN_WAIT_RATIO = 0.5;

  /** A process that gets less CPU than this runs on a faulty machine, whatever its load. */
  private static final double MIN_CORE_COUNT = 0.1;

  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int SLEEP_COUNT = 5;

  /** A busy CPU wakes a sleeping thread sooner, and so does a container's quota. */
  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(170);

  private long expiryNanos = System.nanoTime();

  /** Returns whether this or a recent measurement found saturation. It takes 20 ms of CPU time. */
  boolean measureSaturation() {
    if (!detectPause() && detectContention()) {
      expiryNanos = System.nanoTime() + LIFETIME_NANOS;
    }
    return expiryNanos - System.nanoTime() > 0;
  }

  /** After a pause of the whole process its threads compete too, but not because of its load. */
  private static boolean detectPause() {
    for (int index = 0; index < SLEEP_COUNT; index++) {
      long startNanos = System.nanoTime();
      LockSupport.parkNanos(SLEEP_NANOS);
      if (System.nanoTime() - startNanos > MIN_PAUSE_NANOS) {
        return true;
      }
    }
    return false;
  }

  private static boolean detectContention() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startNanos = System.nanoTime();
    Duration startProcessTime = CpuShare.readProcessTime();
    long endThreadNanos = threads.getCurrentThreadCpuTime() + SPIN_NANOS;
    while (threads.isThreadCpuTimeEnabled() && threads.getCurrentThreadCpuTime() < endThreadNanos) {
      Thread.onSpinWait();
    }
    long waitNanos = System.nanoTime() - startNanos - SPIN_NANOS;
    long otherThreadNanos =
        CpuShare.readProcessTime().minus(startProcessTime).toNanos() - SPIN_NANOS;
    return isOwnLoad(waitNanos, otherThreadNanos);
  }

  /** Both times are those that passed while one thread computed for {@link #SPIN_NANOS}. */
  static boolean isOwnLoad(long waitNanos, long otherThreadNanos) {
    return waitNanos > MIN_WAIT_RATIO * SPIN_NANOS && otherThreadNanos > MIN_CORE_COUNT * waitNanos;
  }
}
