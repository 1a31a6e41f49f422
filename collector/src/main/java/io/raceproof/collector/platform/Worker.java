package io.raceproof.collector.platform;

import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Runs blocking tasks off the collector's thread, one at a time and in order. */
public interface Worker {
  /**
   * Runs {@code task}, which must not touch collector state, then one callback on the collector's
   * thread.
   */
  <T> void submitTask(Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure);

  /**
   * Returns the share of the time in its recent tasks for which the worker's thread had a CPU, or 0
   * if that is unknown. Thread-safe.
   */
  default double getCpuShare() {
    return 0;
  }
}
