package io.raceproof.collector.log;

import io.raceproof.protocol.codec.Hashing;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Maps the trace ids and message ids of one segment to its entries. An insert appends to one of a
 * few buckets, whose tails stay in the cache, and a lookup scans one bucket unless a Bloom filter
 * excludes its id. Not thread-safe.
 */
final class IdIndex {
  private static final int BUCKET_COUNT = 128;
  private static final long ENTRY_INDEX_MASK = (1 << 24) - 1;

  private static final int FILTER_WORD_COUNT = 1 << 13;

  private final long[] filter = new long[FILTER_WORD_COUNT];

  /** A word holds the high 40 bits of an id's hash and the entry's index. */
  private final long[][] buckets = new long[BUCKET_COUNT][2];

  private final int[] sizes = new int[BUCKET_COUNT];

  void addIds(long[] ids, int entryIndex) {
    for (long id : ids) {
      long hash = Hashing.mixBits(id);
      int bucket = (int) hash & (BUCKET_COUNT - 1);
      filter[getFilterIndex(hash)] |= getFilterMask(hash);
      if (sizes[bucket] == buckets[bucket].length) {
        buckets[bucket] = Arrays.copyOf(buckets[bucket], 2 * sizes[bucket]);
      }
      buckets[bucket][sizes[bucket]++] = (hash & ~ENTRY_INDEX_MASK) | entryIndex;
    }
  }

  /** Passes on the index of every entry with {@code id}, and very rarely that of another. */
  void findEntries(long id, IntConsumer consumer) {
    long hash = Hashing.mixBits(id);
    int bucket = (int) hash & (BUCKET_COUNT - 1);
    if ((~filter[getFilterIndex(hash)] & getFilterMask(hash)) != 0) {
      return;
    }
    long[] words = buckets[bucket];
    for (int index = 0, size = sizes[bucket]; index < size; index++) {
      if (((words[index] ^ hash) & ~ENTRY_INDEX_MASK) == 0) {
        consumer.accept((int) (words[index] & ENTRY_INDEX_MASK));
      }
    }
  }

  private static int getFilterIndex(long hash) {
    return (int) hash & (FILTER_WORD_COUNT - 1);
  }

  private static long getFilterMask(long hash) {
    return (1L << (hash >>> 58)) | (1L << (hash >>> 52)) | (1L << (hash >>> 46));
  }
}
