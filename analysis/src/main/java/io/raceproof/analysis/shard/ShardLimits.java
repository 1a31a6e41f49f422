package io.raceproof.analysis.shard;

/**
 * The limits of one {@link ResourceShard}.
 *
 * @param horizonMicros the longest time between two accesses that conflict
 * @param retentionMicros how long an access is kept as a partner for accesses that arrive late
 * @param latenessMicros how long the ordered pass waits for accesses behind the watermark
 * @param memoryBytes the heap budget, past which the oldest accesses are evicted
 */
public record ShardLimits(
    long horizonMicros, long retentionMicros, long latenessMicros, long memoryBytes) {
  public ShardLimits {
    if (horizonMicros <= 0 || retentionMicros < horizonMicros || memoryBytes <= 0) {
      throw new IllegalArgumentException(
          "expected 0 < horizonMicros <= retentionMicros and 0 < memoryBytes, found %d, %d and %d"
              .formatted(horizonMicros, retentionMicros, memoryBytes));
    }
    if (latenessMicros < 0) {
      throw new IllegalArgumentException("expected 0 <= latenessMicros, found " + latenessMicros);
    }
  }
}
