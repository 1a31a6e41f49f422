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

  private final long[] keyHashes = new long[BUCKET_COUNT];
  private final long[] patternIds = new long[BUCKET_COUNT];
  private final long[] counts = new long[BUCKET_COUNT];
  private long intervalStartMicros;
  private List<HotKey> hotKeys = List.of();

  void countAccess(long keyHash, long patternId) {
    int bucket = (int) Hashing.mixBits(keyHash) & (BUCKET_COUNT - 1);
    if (counts[bucket] == 0) {
      keyHashes[bucket] = keyHash;
      patternIds[bucket] = patternId;
    }
    counts[bucket] += keyHashes[bucket] == keyHash ? 1 : -1;
  }

  void advanceTo(long micros) {
    long elapsedMicros = micros - intervalStartMicros;
    if (elapsedMicros < INTERVAL_MICROS) {
      return;
    }
    hotKeys =
        IntStream.range(0, BUCKET_COUNT)
            .mapToObj(
                bucket ->
                    new HotKey(
                        keyHashes[bucket],
                        patternIds[bucket],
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
