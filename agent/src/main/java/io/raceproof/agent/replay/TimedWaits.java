package io.raceproof.agent.replay;

import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The clock and the timed parks of the JDK's locks, conditions, queues and futures in replay mode.
 * Each of their waits compares readings of one thread only, so inside a trace every thread has its
 * own clock, which advances when the host expires that thread's timeout.
 */
public final class TimedWaits {
  /** Ends the spin that replaces a park for the last microsecond of a wait. */
  private static final long TICK_NANOS = 1;

  private static final ThreadLocal<long[]> CLOCK = ThreadLocal.withInitial(() -> new long[1]);

  private TimedWaits() {}

  /** Replaces {@link System#nanoTime}. */
  public static long nanoTime() {
    return Tracer.getCurrentTask() == null ? System.nanoTime() : advanceClock(TICK_NANOS);
  }

  /** Replaces {@link System#currentTimeMillis} where only the difference of two readings counts. */
  public static long currentTimeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(advanceClock(0));
  }

  /** Replaces {@link LockSupport#parkNanos(long)}. */
  public static void parkNanos(long nanos) {
    parkNanos(CLOCK, nanos);
  }

  /** Replaces {@link LockSupport#parkNanos(Object, long)}. */
  public static void parkNanos(Object blocker, long nanos) {
    Task task = Tracer.getCurrentTask();
    if (task == null || nanos <= 0) {
      LockSupport.parkNanos(blocker, nanos);
    } else if (ReplayBackend.getInstalled().getTime().parkWithTimeout(task, nanos)) {
      advanceClock(nanos);
    }
  }

  /** Replaces {@link Thread#sleep(long)} in libraries. */
  public static void sleep(long millis) throws InterruptedException {
    sleep(millis, 0);
  }

  /** Replaces {@link Thread#sleep(long, int)} in libraries. */
  public static void sleep(long millis, int nanos) throws InterruptedException {
    if (Tracer.getCurrentTask() == null || millis < 0 || (millis == 0 && nanos <= 0)) {
      Thread.sleep(millis, nanos);
    } else {
      ReplayBackend.getInstalled()
          .getTime()
          .sleep(Math.max(TimeUnit.MILLISECONDS.toNanos(millis), nanos));
    }
  }

  /** Replaces {@link Object#wait(long)}. */
  @SuppressWarnings("WaitNotInLoop")
  public static void wait(Object monitor, long millis) throws InterruptedException {
    Task task = Tracer.getCurrentTask();
    if (task == null || millis <= 0) {
      monitor.wait(millis);
    } else {
      waitWithTimeout(task, monitor, millis);
    }
  }

  /** Replaces {@link Thread#join(long)}. A platform thread notifies its own monitor as it ends. */
  public static void join(Thread thread, long millis) throws InterruptedException {
    Task task = Tracer.getCurrentTask();
    if (task == null
        || millis <= 0
        || thread.getClass().getName().equals("java.lang.VirtualThread")) {
      thread.join(millis);
      return;
    }
    synchronized (thread) {
      boolean expired = false;
      while (thread.isAlive() && !expired) {
        expired = waitWithTimeout(task, thread, millis);
      }
    }
  }

  private static boolean waitWithTimeout(Task task, Object monitor, long millis)
      throws InterruptedException {
    return ReplayBackend.getInstalled()
        .getTime()
        .waitWithTimeout(task, monitor, TimeUnit.MILLISECONDS.toNanos(millis));
  }

  private static long advanceClock(long nanos) {
    long[] clock = CLOCK.get();
    clock[0] += nanos;
    return clock[0];
  }
}
