package io.raceproof.analysis.shard;

import io.raceproof.protocol.codec.Hashing;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Finds the most accessed keys with one majority-vote counter per hash bucket. Not thread-safe. */
final class HotKeyCounter {
  private static final int BUCKET_COUNT = 1024;
  private static final int MAX_KEY_COUNT = 10;
  private static final long INTERVAL_MICROS = 5_000_000;

  private final AccessLog log;
  private final long[] keyHashes = new long[BUCKET_COUNT];
  private final long[] indexes = new long[BUCKET_COUNT];
  private final long[] counts = new long[BUCKET_COUNT];
  private long intervalStartMicros;
  private List<HotKey> hotKeys = List.of();

  HotKeyCounter(AccessLog log) {
    this.log = log;
  }

  /** Has no branch, because among distinct keys each would be mispredicted half of the time. */
  void countAccess(long index) {
    long keyHash = log.getKeyHash(index);
    int bucket = (int) Hashing.mixBits(keyHash) & (BUCKET_COUNT - 1);
    long emptyMask = (counts[bucket] - 1) >> (Long.SIZE - 1);
    long difference = (keyHashes[bucket] ^ keyHash) & ~emptyMask;
    long differentMask = (difference | -difference) >> (Long.SIZE - 1);
    keyHashes[bucket] = keyHash ^ difference;
    indexes[bucket] = (indexes[bucket] & differentMask) | (index & ~differentMask);
    counts[bucket] += differentMask | 1;
  }

  void advanceTo(long micros) {
    long elapsedMicros = micros - intervalStartMicros;
    if (elapsedMicros < INTERVAL_MICROS) {
      return;
    }
    hotKeys =
        IntStream.range(0, BUCKET_COUNT)
            .filter(bucket -> counts[bucket] > 0 && indexes[bucket] >= log.getFirstIndex())
            .mapToObj(
                bucket ->
                    new HotKey(
                        keyHashes[bucket],
                        log.getOperation(indexes[bucket]).patternId,
                        counts[bucket] * 1_000_000 / elapsedMicros))
            .filter(key -> key.accessesPerSecond() > 0)
            .sorted(Comparator.comparingLong(HotKey::accessesPerSecond).reversed())
            .limit(MAX_KEY_COUNT)
            .toList();
    Arrays.fill(counts, 0);
    intervalStartMicros = micros;
  }

  List<HotKey> listHotKeys() {
    return hotKeys;
  }
}
