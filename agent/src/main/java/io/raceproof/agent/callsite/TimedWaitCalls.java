package io.raceproof.agent.callsite;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Joins;
import io.raceproof.agent.context.Loops;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.replay.TimedWaits;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the timed waits with which a loop may pause in place of a sleep; see {@link
 * Replacements}.
 */
@SuppressWarnings("WaitNotInLoop")
public final class TimedWaitCalls {
  private static final String LIBRARY = "jdk-concurrent";

  private TimedWaitCalls() {}

  interface Wait<T extends @Nullable Object> {
    T run() throws InterruptedException;
  }

  public static boolean await(CountDownLatch latch, long timeout, TimeUnit unit)
      throws InterruptedException {
    if (timeout <= 0 || latch.getCount() == 0 || !isLoopPause()) {
      return latch.await(timeout, unit);
    }
    boolean opened = runOutsideTrace(() -> latch.await(timeout, unit));
    if (opened) {
      AgentRuntime.runGuarded(LIBRARY, () -> Joins.join(latch));
    }
    return opened;
  }

  public static boolean await(Condition condition, long timeout, TimeUnit unit)
      throws InterruptedException {
    return runWait(timeout, () -> condition.await(timeout, unit));
  }

  public static long awaitNanos(Condition condition, long nanos) throws InterruptedException {
    return runWait(nanos, () -> condition.awaitNanos(nanos));
  }

  public static boolean tryAcquire(Semaphore semaphore, long timeout, TimeUnit unit)
      throws InterruptedException {
    return runWait(
        semaphore.availablePermits() > 0 ? 0 : timeout, () -> semaphore.tryAcquire(timeout, unit));
  }

  public static void wait(Object monitor, long millis) throws InterruptedException {
    runWait(
        millis,
        () -> {
          if (AgentRuntime.getBackend().isReplay()) {
            TimedWaits.wait(monitor, millis);
          } else {
            monitor.wait(millis);
          }
          return true;
        });
  }

  public static void timedWait(TimeUnit unit, Object monitor, long timeout)
      throws InterruptedException {
    if (timeout > 0) {
      // The JDK rounds up too, since a wait of 0 ms has no timeout.
      wait(monitor, Math.max(unit.toMillis(timeout), (unit.toNanos(timeout) - 1) / 1_000_000 + 1));
    }
  }

  /** Only the JDK's queues are asked whether they are empty, since another one could notice. */
  static <E> @Nullable E runPoll(Queue<E> queue, long timeout, Wait<@Nullable E> poll)
      throws InterruptedException {
    boolean mayWait = queue.getClass().getClassLoader() != null || queue.isEmpty();
    return TimedWaitCalls.<@Nullable E>runWait(mayWait ? timeout : 0, poll);
  }

  private static <T extends @Nullable Object> T runWait(long timeout, Wait<T> wait)
      throws InterruptedException {
    return timeout > 0 && isLoopPause() ? runOutsideTrace(wait) : wait.run();
  }

  /** Notes a wait, and returns whether a replay must run it outside any trace. */
  private static boolean isLoopPause() {
    try {
      return !Loops.beginTimedWait() && AgentRuntime.getBackend().isReplay();
    } catch (RuntimeException | Error failure) {
      AgentRuntime.getBackend().reportFailure(LIBRARY, failure);
      return false;
    }
  }

  private static <T extends @Nullable Object> T runOutsideTrace(Wait<T> wait)
      throws InterruptedException {
    try (Activation ignored = Tracer.activateWorker(null)) {
      TimedWaits.setLoopWaiting(true);
      return wait.run();
    } finally {
      TimedWaits.setLoopWaiting(false);
    }
  }
}
