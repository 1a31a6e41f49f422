package io.raceproof.collector.platform;

/** The clocks and timers of a collector's single thread. */
public interface Scheduler {
  /** Returns the wall clock, which may jump, in microseconds since the epoch. */
  long getWallMicros();

  /** Returns a clock that never jumps and is never negative. */
  long getMonotonicMicros();

  /** Runs {@code task} on the collector's thread, and never inside this call. */
  void scheduleTask(long delayMicros, Runnable task);

  /** Runs {@code task} after each {@code intervalMicros}, until the collector stops. */
  default void repeatTask(long intervalMicros, Runnable task) {
    scheduleTask(
        intervalMicros,
        () -> {
          repeatTask(intervalMicros, task);
          task.run();
        });
  }
}
