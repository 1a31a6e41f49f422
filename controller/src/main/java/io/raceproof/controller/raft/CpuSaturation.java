package io.raceproof.controller.raft;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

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

  private long expiryNanos = System.nanoTime();

  /** Returns whether this or a recent measurement found saturation. It takes 20 ms of CPU time. */
  boolean measureSaturation() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startNanos = System.nanoTime();
    Duration startProcessTime = readProcessTime();
    long endThreadNanos = threads.getCurrentThreadCpuTime() + SPIN_NANOS;
    while (threads.isThreadCpuTimeEnabled() && threads.getCurrentThreadCpuTime() < endThreadNanos) {
      Thread.onSpinWait();
    }
    long waitNanos = System.nanoTime() - startNanos - SPIN_NANOS;
    long otherThreadNanos = readProcessTime().minus(startProcessTime).toNanos() - SPIN_NANOS;
    if (waitNanos > MIN_WAIT_RATIO * SPIN_NANOS && otherThreadNanos > MIN_CORE_COUNT * waitNanos) {
      expiryNanos = System.nanoTime() + LIFETIME_NANOS;
    }
    return expiryNanos - System.nanoTime() > 0;
  }

  private static Duration readProcessTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }
}
