package io.raceproof.controller.raft;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Decides when a slow leader hands its role to a follower. That cures a faulty machine or link, but
 * makes an overload worse. One thread tries the transfers.
 */
final class TransferPolicy {
  private static final long TRANSFER_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** If the successor of a slow leader is slow too, the machines are probably not the cause. */
  private static final long HANDOVER_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** One measurement can miss a saturation. */
  private static final int REQUIRED_MEASUREMENT_COUNT = 3;

  private static final long MEASUREMENT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long COMPARISON_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long COMPARISON_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** One comparison can meet a short burst of another program. */
  private static final int REQUIRED_COMPARISON_COUNT = 2;

  private final LongSupplier nanoClock;
  private final BooleanSupplier saturation;
  private volatile long nextTransferNanos;
  private long measuredNanos;
  private int unsaturatedCount;
  private long comparedNanos;
  private int starvedCount;

  TransferPolicy(LongSupplier nanoClock, BooleanSupplier saturation) {
    this.nanoClock = nanoClock;
    this.saturation = saturation;
    measuredNanos = nanoClock.getAsLong();
    comparedNanos = measuredNanos;
    nextTransferNanos = measuredNanos + TRANSFER_INTERVAL_NANOS;
  }

  /** Records that the leader has handed its role to this node. */
  void recordHandover() {
    nextTransferNanos = nanoClock.getAsLong() + HANDOVER_INTERVAL_NANOS;
  }

  /**
   * Call it while this leader is slow, after any {@link #tryTransfer}. {@code starved} tells
   * whether the successor would get far more CPU, which also cures a leader's own load.
   */
  boolean tryTransferIfStarved(BooleanSupplier starved) {
    long nowNanos = nanoClock.getAsLong();
    if ((unsaturatedCount > 0 && nowNanos - measuredNanos <= MEASUREMENT_LIFETIME_NANOS)
        || nowNanos - nextTransferNanos < 0
        || nowNanos - comparedNanos < COMPARISON_INTERVAL_NANOS) {
      return false;
    }
    if (nowNanos - comparedNanos > COMPARISON_LIFETIME_NANOS) {
      starvedCount = 0;
    }
    comparedNanos = nowNanos;
    starvedCount = starved.getAsBoolean() ? starvedCount + 1 : 0;
    if (starvedCount < REQUIRED_COMPARISON_COUNT) {
      return false;
    }
    nextTransferNanos = nowNanos + TRANSFER_INTERVAL_NANOS;
    return true;
  }

  /** Call it at each probe that finds this leader slow. Returns whether to transfer now. */
  boolean tryTransfer() {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - nextTransferNanos < 0) {
      return false;
    }
    if (nowNanos - measuredNanos > MEASUREMENT_LIFETIME_NANOS) {
      unsaturatedCount = 0;
    }
    unsaturatedCount = saturation.getAsBoolean() ? 0 : unsaturatedCount + 1;
    measuredNanos = nanoClock.getAsLong();
    if (unsaturatedCount < REQUIRED_MEASUREMENT_COUNT) {
      return false;
    }
    nextTransferNanos = nowNanos + TRANSFER_INTERVAL_NANOS;
    return true;
  }
}
