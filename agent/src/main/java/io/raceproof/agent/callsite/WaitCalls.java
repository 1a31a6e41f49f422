package io.raceproof.agent.callsite;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Backend;
import io.raceproof.agent.context.Joins;
import io.raceproof.agent.context.Loops;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Replaces the application's sleeps, latches and manual completions; see {@link Replacements}. */
public final class WaitCalls {
  private WaitCalls() {}

  public static void sleep(long millis) throws InterruptedException {
    if (!sleepVirtually(TimeUnit.MILLISECONDS.toNanos(millis))) {
      Thread.sleep(millis);
    }
  }

  public static void sleep(long millis, int nanos) throws InterruptedException {
    if (!sleepVirtually(TimeUnit.MILLISECONDS.toNanos(millis) + nanos)) {
      Thread.sleep(millis, nanos);
    }
  }

  public static void sleep(Duration duration) throws InterruptedException {
    long nanos = TimeUnit.NANOSECONDS.convert(duration);
    // Unlike TimeUnit.sleep, a sleep of zero throws if the thread is interrupted.
    if (nanos >= 0) {
      sleep(nanos / 1_000_000, (int) (nanos % 1_000_000));
    }
  }

  public static void sleep(TimeUnit unit, long duration) throws InterruptedException {
    if (!sleepVirtually(unit.toNanos(duration))) {
      unit.sleep(duration);
    }
  }

  public static void parkNanos(long nanos) {
    try {
      if (!sleepVirtually(nanos)) {
        LockSupport.parkNanos(nanos);
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }

  public static void countDown(CountDownLatch latch) {
    if (latch.getCount() > 0) {
      attachRelease(latch);
    }
    latch.countDown();
  }

  public static <T> boolean complete(CompletableFuture<T> future, T value) {
    if (!future.isDone()) {
      attachRelease(future);
    }
    return future.complete(value);
  }

  private static boolean sleepVirtually(long nanos) throws InterruptedException {
    if (nanos <= 0) {
      return false;
    }
    Backend backend = AgentRuntime.getBackend();
    if (Loops.beginSleep(nanos)) {
      return backend.sleepVirtually(nanos);
    }
    // The latest pass of an idle loop supplies the clock that its deadline is compared with.
    Task latestPass = Tracer.getCurrentTask();
    if (latestPass != null) {
      backend.advanceClocks(latestPass, nanos);
    }
    try (Activation ignored = Tracer.activateWorker(null)) {
      return backend.sleepVirtually(nanos);
    }
  }

  private static void attachRelease(Object handle) {
    try {
      Task task = Tracer.getCurrentTask();
      if (task != null) {
        Joins.attachRelease(handle, task);
      }
    } catch (RuntimeException | Error failure) {
      AgentRuntime.getBackend().reportFailure("jdk-concurrent", failure);
    }
  }
}
