package io.raceproof.images;

import com.google.common.base.Throwables;
import io.raceproof.protocol.image.ImageName;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Runs one pull of each image at a time, on a thread of its own, so that it outlasts the callers
 * that stop waiting. Thread-safe.
 */
final class BackgroundPulls {
  private final Map<ImageName, Pull> pulls = new ConcurrentHashMap<>();

  /** Counts from a pull's start, so that a later caller fails at once. */
  private volatile Duration timeout = Duration.ofNanos(Long.MAX_VALUE);

  private record Pull(Future<?> result, long startNanos) {}

  void setTimeout(Duration value) {
    timeout = value;
  }

  /** Starts {@code action} unless a pull of {@code name} is running, and waits for that pull. */
  void awaitPull(ImageName name, Callable<?> action) throws IOException {
    Pull pull = pulls.computeIfAbsent(name, unused -> startPull(name, action));
    try {
      pull.result.get(
          timeout.toNanos() - (System.nanoTime() - pull.startNanos), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      throw new IOException(
          "its download has not finished within " + timeout.toSeconds() + " s", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the wait for its download was interrupted");
    } catch (ExecutionException e) {
      Throwable failure = Objects.requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(failure, IOException.class);
      Throwables.throwIfUnchecked(failure);
      throw new IllegalStateException(failure);
    }
  }

  private Pull startPull(ImageName name, Callable<?> action) {
    FutureTask<?> task =
        new FutureTask<>(
            () -> {
              try {
                return action.call();
              } finally {
                pulls.remove(name);
              }
            });
    Thread thread = new Thread(task, "image-pull");
    thread.setDaemon(true);
    thread.start();
    return new Pull(task, System.nanoTime());
  }
}
