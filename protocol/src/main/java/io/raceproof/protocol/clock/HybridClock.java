package io.raceproof.protocol.clock;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Cluster time in microseconds: a local clock, corrected by probes of the collectors and advanced
 * by the times in incoming messages. It never decreases after its first probe. Thread-safe.
 */
public final class HybridClock {
  /** How far ahead of the corrected local clock a peer's message may move this clock. */
  public static final long MAX_DRAG_MICROS = 100_000;

  private static final int UNSYNCHRONIZED_UNCERTAINTY_MICROS = 100_000;
  private static final long MAX_DRIFT_PARTS_PER_MILLION = 50;

  /** Within this time, every other emitter has probed a collector too. */
  private static final long CORRECTION_MEMORY_MICROS = 10_000_000;

  /**
   * A peer's message moved the clock to {@code targetMicros}, which was {@code leadMicros} ahead.
   */
  private record Drag(long targetMicros, long leadMicros) {}

  private final LongSupplier localMicros;
  private final AtomicLong latestMicros = new AtomicLong();
  private final AtomicLong earliestMicros = new AtomicLong(Long.MAX_VALUE);
  private volatile long offsetMicros;
  private volatile int uncertaintyMicros = UNSYNCHRONIZED_UNCERTAINTY_MICROS;
  private volatile long collectorSpreadMicros;
  private volatile Drag lastDrag = new Drag(0, 0);
  private volatile long recentCorrectionMicros;
  private long lastCorrectionMicros;
  private long lastProbeMicros;

  /** {@code localMicros} must be monotonic, and near the time since the epoch. */
  public HybridClock(LongSupplier localMicros) {
    this.localMicros = localMicros;
  }

  /**
   * Reads the wall clock once and the monotonic clock from then on, so that jumps have no effect.
   */
  public static HybridClock createSystemClock() {
    long epochOffset = Long.MIN_VALUE;
    // A preemption between the two readings can only lower their difference.
    for (int attempt = 0; attempt < 5; attempt++) {
      Instant now = Instant.now();
      epochOffset =
          Math.max(
              epochOffset,
              -System.nanoTime() / 1000 + ChronoUnit.MICROS.between(Instant.EPOCH, now));
    }
    long offset = epochOffset;
    return new HybridClock(() -> offset + System.nanoTime() / 1000);
  }

  /** Returns the uncorrected monotonic time, for timeouts and probes. */
  public long readLocalMicros() {
    return localMicros.getAsLong();
  }

  public long readMicros() {
    long micros =
        latestMicros.accumulateAndGet(
            readLocalMicros() + offsetMicros, (latest, now) -> Math.max(latest + 1, now));
    if (micros < earliestMicros.get()) {
      earliestMicros.accumulateAndGet(micros, Math::min);
    }
    return micros;
  }

  /** Returns the earliest result of {@link #readMicros}, or {@link Long#MAX_VALUE}. */
  public long getEarliestMicros() {
    return earliestMicros.get();
  }

  /**
   * Returns by how much this clock was certainly behind every collector, when one's {@code
   * collectorMicros} arrived at {@code receivedLocalMicros}. It may be negative.
   */
  public long measureLagMicros(long collectorMicros, long receivedLocalMicros) {
    return collectorMicros - collectorSpreadMicros - receivedLocalMicros - offsetMicros;
  }

  /** Makes the next probe correct the whole error, as the first one does. */
  public synchronized void resetProbes() {
    lastProbeMicros = 0;
  }

  public void observePeer(long peerMicros) {
    if (peerMicros <= latestMicros.get()) {
      return;
    }
    long now = readLocalMicros() + offsetMicros;
    long targetMicros = Math.min(peerMicros, now + MAX_DRAG_MICROS);
    if (targetMicros > now) {
      lastDrag = new Drag(targetMicros, targetMicros - now);
    }
    latestMicros.accumulateAndGet(targetMicros, Math::max);
  }

  /**
   * Returns this clock's share of the error between two processes' times. Each accounts for half of
   * the collectors' spread, and for all of its own recent movement, which the other may not have
   * made.
   */
  public int getUncertaintyMicros() {
    Drag drag = lastDrag;
    long dragMicros =
        latestMicros.get() <= drag.targetMicros + drag.leadMicros ? drag.leadMicros : 0;
    return (int)
        Math.min(
            Integer.MAX_VALUE,
            uncertaintyMicros + collectorSpreadMicros / 2 + recentCorrectionMicros + dragMicros);
  }

  public void setCollectorSpread(long spreadMicros) {
    collectorSpreadMicros = spreadMicros;
  }

  /**
   * Applies the smallest correction that a probe proves necessary, so that processes which share a
   * correct clock keep their exact order.
   *
   * @return the correction
   */
  public synchronized long applyProbe(
      long sentLocalMicros, long collectorMicros, long receivedLocalMicros) {
    long minOffset = collectorMicros - receivedLocalMicros;
    long maxOffset = collectorMicros - sentLocalMicros;
    long previousOffset = offsetMicros;
    long correction = Math.max(minOffset, Math.min(maxOffset, previousOffset)) - previousOffset;
    boolean first = lastProbeMicros == 0;
    if (!first) {
      // One collector with a wrong clock must not move an emitter far.
      correction = Math.max(-MAX_DRAG_MICROS, Math.min(MAX_DRAG_MICROS, correction));
      recordCorrection(Math.abs(correction), receivedLocalMicros);
    }
    long offset = previousOffset + correction;
    offsetMicros = offset;
    if (first && correction < -MAX_DRAG_MICROS) {
      latestMicros.set(0);
    }
    long bound = Math.max(maxOffset - offset, offset - minOffset);
    if (!first && correction == 0) {
      bound =
          Math.min(
              bound,
              uncertaintyMicros
                  + (receivedLocalMicros - lastProbeMicros)
                      * MAX_DRIFT_PARTS_PER_MILLION
                      / 1_000_000);
    }
    uncertaintyMicros = (int) Math.min(Integer.MAX_VALUE, bound);
    lastProbeMicros = receivedLocalMicros;
    return correction;
  }

  private void recordCorrection(long distanceMicros, long localMicros) {
    boolean expired = localMicros - lastCorrectionMicros >= CORRECTION_MEMORY_MICROS;
    recentCorrectionMicros = (expired ? 0 : recentCorrectionMicros) + distanceMicros;
    // Steady small corrections for drift must not keep a large one from expiring.
    if (expired
        || distanceMicros == MAX_DRAG_MICROS
        || 2 * distanceMicros > recentCorrectionMicros) {
      lastCorrectionMicros = localMicros;
    }
  }
}
