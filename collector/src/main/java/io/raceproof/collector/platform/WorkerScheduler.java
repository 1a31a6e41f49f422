package io.raceproof.collector.platform;

import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a worker's thread the home of a state machine: its tasks, timers and the callbacks of its
 * own workers all run there, in order. Thread-safe.
 */
public final class WorkerScheduler implements Scheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerScheduler.class);

  private final Platform parent;
  private final String name;
  private final Worker worker;

  public WorkerScheduler(Platform parent, String name) {
    this.parent = parent;
    this.name = name;
    this.worker = parent.createWorker(name);
  }

  /** Returns the platform for the state machines of this thread. */
  public Platform createPlatform() {
    return new Platform(
        this, this::createWorker, parent.disk(), parent.probe(), parent.registry(), parent.sink());
  }

  @Override
  public long getWallMicros() {
    return parent.scheduler().getWallMicros();
  }

  @Override
  public long getMonotonicMicros() {
    return parent.scheduler().getMonotonicMicros();
  }

  @Override
  public void scheduleTask(long delayMicros, Runnable task) {
    if (delayMicros > 0) {
      parent.scheduler().scheduleTask(delayMicros, () -> scheduleTask(0, task));
      return;
    }
    worker.submitTask(
        Executors.callable(task, true),
        finished -> {},
        failure -> LOGGER.error("A task of the thread {} failed", name, failure));
  }

  /** Runs {@code task} on this thread, and then one callback on the collector's. */
  public <T> void submitTask(
      Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    worker.submitTask(task, onSuccess, onFailure);
  }

  private Worker createWorker(String workerName) {
    Worker inner = parent.createWorker(workerName);
    return new Worker() {
      @Override
      public <T> void submitTask(
          Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
        inner.submitTask(
            task,
            result -> scheduleTask(0, () -> onSuccess.accept(result)),
            failure -> scheduleTask(0, () -> onFailure.accept(failure)));
      }
    };
  }
}
