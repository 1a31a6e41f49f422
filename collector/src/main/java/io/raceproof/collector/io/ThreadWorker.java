package io.raceproof.collector.io;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.collector.platform.Worker;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A {@link Worker} with its own thread. Thread-safe. */
public final class ThreadWorker implements Worker, AutoCloseable {
  private static final long STOP_TIMEOUT_SECONDS = 5;

  private final ExecutorService executor;
  private final Scheduler scheduler;

  /** Creates a worker that passes results to {@code scheduler}, which must be thread-safe. */
  public ThreadWorker(String threadName, Scheduler scheduler) {
    this.executor = Executors.newSingleThreadExecutor(new DefaultThreadFactory(threadName, true));
    this.scheduler = scheduler;
  }

  @Override
  public <T> void submitTask(
      Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    executor.execute(
        () -> {
          try {
            T result = task.call();
            scheduler.scheduleTask(0, () -> onSuccess.accept(result));
          } catch (Exception e) {
            scheduler.scheduleTask(0, () -> onFailure.accept(e));
          } catch (Error e) {
            scheduler.scheduleTask(0, () -> onFailure.accept(new ExecutionException(e)));
          }
        });
  }

  @Override
  public void close() {
    executor.shutdownNow();
    try {
      executor.awaitTermination(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
