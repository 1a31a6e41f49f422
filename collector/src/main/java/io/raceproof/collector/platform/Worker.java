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
}
