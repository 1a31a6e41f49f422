package io.raceproof.collector.platform;

/**
 * Runs an action at most once in 20 ms, so that the messages of dozens of peers share one wake-up
 * of a worker. Confined to the scheduler's thread.
 */
public final class Throttle {
  static final long INTERVAL_MICROS = 20_000;

  private final Scheduler scheduler;
  private final Runnable action;
  private long nextRunMicros = Long.MIN_VALUE;
  private boolean scheduled;

  public Throttle(Scheduler scheduler, Runnable action) {
    this.scheduler = scheduler;
    this.action = action;
  }

  /** Runs the action now, or at the end of the interval that its last run began. */
  public void requestRun() {
    if (scheduled) {
      return;
    }
    long now = scheduler.getMonotonicMicros();
    if (now >= nextRunMicros) {
      runAction(now);
    } else {
      scheduled = true;
      scheduler.scheduleTask(nextRunMicros - now, () -> runAction(scheduler.getMonotonicMicros()));
    }
  }

  private void runAction(long nowMicros) {
    scheduled = false;
    nextRunMicros = nowMicros + INTERVAL_MICROS;
    action.run();
  }
}
