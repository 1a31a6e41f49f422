package io.raceproof.analysis.shard;

import io.raceproof.protocol.codec.Hashing;

/**
 * The time until which the ordered pass must pair each key, after an access out of order. Keys
 * share slots, and a collision only prolongs that time. Both passes use it. Not thread-safe.
 */
final class DisorderedKeys {
  private static final int SLOT_COUNT = 1 << 16;

  /** Times are stored in periods of about a second. */
  private static final int PERIOD_SHIFT = 20;

  /** The last paired accesses need their lookahead, which is copied but not paired. */
  private static final int TAIL_PERIOD_COUNT = 2;

  private final long durationMicros;
  private final int[] lastPeriods = new int[SLOT_COUNT];

  DisorderedKeys(ShardLimits limits) {
    durationMicros = limits.horizonMicros() + limits.latenessMicros();
  }

  /** Records that an access to the key arrived out of order at {@code micros}. */
  void markKey(long keyHash, long micros) {
    int slot = getSlot(keyHash);
    lastPeriods[slot] = Math.max(lastPeriods[slot], getPeriod(micros + durationMicros) + 1);
  }

  boolean needsPairing(long keyHash, long endMicros) {
    return getPeriod(endMicros) <= lastPeriods[getSlot(keyHash)];
  }

  boolean needsCopy(long keyHash, long endMicros) {
    return getPeriod(endMicros) - TAIL_PERIOD_COUNT <= lastPeriods[getSlot(keyHash)];
  }

  private static int getPeriod(long micros) {
    return (int) (micros >> PERIOD_SHIFT);
  }

  private static int getSlot(long keyHash) {
    return (int) Hashing.mixBits(keyHash) & (SLOT_COUNT - 1);
  }
}
