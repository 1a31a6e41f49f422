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

  /** A shorter wait of a loop ends soon enough in real time. */
  private static final long MIN_LOOP_WAIT_NANOS = 50_000_000;

  private static final ThreadLocal<LoopState> LOOP = ThreadLocal.withInitial(LoopState::new);

  /** One thread's waits outside any trace. */
  private static final class LoopState {
    boolean waiting;
    long skippedNanos;
  }

  private TimedWaits() {}

  /** Brackets the application's own timed wait outside any trace, which may be a loop's pause. */
  public static void setLoopWaiting(boolean waiting) {
    LOOP.get().waiting = waiting;
  }

  /** Replaces {@link System#nanoTime}. */
  public static long nanoTime() {
    return Tracer.getCurrentTask() == null
        ? System.nanoTime() + LOOP.get().skippedNanos
        : advanceClock(TICK_NANOS);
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
    if (task == null && isLoopWait(nanos)) {
      if (ReplayBackend.getInstalled().getTime().parkAsSleep(blocker, nanos)) {
        LOOP.get().skippedNanos += nanos;
      }
    } else if (task == null || nanos <= 0) {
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
    if (task == null && isLoopWait(TimeUnit.MILLISECONDS.toNanos(millis))) {
      ReplayBackend.getInstalled().getTime().waitAsSleep(monitor, millis);
    } else if (task == null || millis <= 0) {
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

  /** The timer's own request to the host may wait too, so only the first park is the loop's. */
  private static boolean isLoopWait(long nanos) {
    LoopState state = LOOP.get();
    boolean waiting = state.waiting;
    state.waiting = false;
    return waiting && nanos >= MIN_LOOP_WAIT_NANOS;
  }

  private static long advanceClock(long nanos) {
    long[] clock = CLOCK.get();
    clock[0] += nanos;
    return clock[0];
  }
}
