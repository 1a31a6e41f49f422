package io.raceproof.emitter;

import java.util.function.LongSupplier;

/**
 * Divides a pass over the queued events into short time slices. The kernel lets a running thread
 * finish a slice of several milliseconds, which would add to the latency of a request. Confined to
 * the emitter's thread.
 */
final class TimeSlicer {
  private static final long TIME_SLICE_NANOS = 400_000;

  /**
   * On saturated cores each yield waits for every other runnable thread, so a second of work would
   * miss the window deadline. A pass that has lasted this long keeps the CPU.
   */
  private static final long MAX_YIELDING_NANOS = 100_000_000;

  private final LongSupplier nanoClock;
  private final Runnable yieldAction;
  private long passStartNanos;
  private long sliceStartNanos;

  TimeSlicer(LongSupplier nanoClock, Runnable yieldAction) {
    this.nanoClock = nanoClock;
    this.yieldAction = yieldAction;
  }

  void beginPass() {
    passStartNanos = nanoClock.getAsLong();
    sliceStartNanos = passStartNanos;
  }

  void yieldIfDue() {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - sliceStartNanos >= TIME_SLICE_NANOS
        && nowNanos - passStartNanos < MAX_YIELDING_NANOS) {
      yieldAction.run();
      sliceStartNanos = nanoClock.getAsLong();
    }
  }
}
