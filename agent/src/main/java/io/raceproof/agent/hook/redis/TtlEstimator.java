package io.raceproof.agent.hook.redis;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.stores.redis.model.RedisSeedHints;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Estimates the time to live of a key that was not probed, from the keys that were. The estimate is
 * unknown unless those agree on whether such a key expires. Thread-safe.
 */
final class TtlEstimator {
  private static final int MAX_ENTRY_COUNT = 16_384;

  /** {@code patternHash} is that of the last probed key. */
  private record Samples(long patternHash, boolean hasPersistentKey, long longestMillis) {
    Samples merge(Samples later) {
      return new Samples(
          later.patternHash,
          hasPersistentKey || later.hasPersistentKey,
          Math.max(longestMillis, later.longestMillis));
    }
  }

  private final Map<Long, Samples> samplesBySite = new ConcurrentHashMap<>();
  private final Set<Long> expiringPatternHashes = ConcurrentHashMap.newKeySet();

  /**
   * {@code ttlMillis} is a reply to {@code PTTL}: -2 for an absent key, and -1 for a persistent
   * one.
   */
  void recordProbe(long siteId, Bytes key, long ttlMillis) {
    if (samplesBySite.size() < MAX_ENTRY_COUNT || samplesBySite.containsKey(siteId)) {
      samplesBySite.merge(
          siteId,
          new Samples(
              KeyPattern.hashPattern(key.toUtf8()), ttlMillis == -1, Math.max(0, ttlMillis)),
          Samples::merge);
    }
    if (ttlMillis > 0) {
      recordExpiry(key);
    }
  }

  /** Notes that {@code key} has or gets a time to live. */
  void recordExpiry(Bytes key) {
    if (expiringPatternHashes.size() < MAX_ENTRY_COUNT) {
      expiringPatternHashes.add(KeyPattern.hashPattern(key.toUtf8()));
    }
  }

  /**
   * Returns the value of {@link RedisSeedHints#ttlMillis()} for an unprobed key at {@code siteId}.
   */
  long estimateMillis(long siteId) {
    Samples samples = samplesBySite.get(siteId);
    if (samples == null) {
      return RedisSeedHints.UNKNOWN_TTL;
    }
    if (samples.longestMillis > 0) {
      return samples.hasPersistentKey ? RedisSeedHints.UNKNOWN_TTL : samples.longestMillis;
    }
    return expiringPatternHashes.contains(samples.patternHash) ? RedisSeedHints.UNKNOWN_TTL : 0;
  }
}
