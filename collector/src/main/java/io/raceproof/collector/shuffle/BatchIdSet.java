package io.raceproof.collector.shuffle;

import io.raceproof.protocol.codec.Hashing;
import org.agrona.collections.Long2LongHashMap;

/**
 * The batches that a shard has seen, as bitmaps of 64 sequence numbers. It remembers an id for at
 * least one full period between calls of {@link #expireOldIds}. Not thread-safe.
 */
final class BatchIdSet {
  private Long2LongHashMap current = new Long2LongHashMap(0);
  private Long2LongHashMap previous = new Long2LongHashMap(0);

  /** Returns whether the id is new. */
  boolean addId(long emitterId, long sequence) {
    long page = Hashing.combineHashes(emitterId, sequence / Long.SIZE);
    long bit = 1L << (sequence % Long.SIZE);
    long bitmap = current.get(page);
    if (bitmap == 0) {
      bitmap = previous.get(page);
    }
    current.put(page, bitmap | bit);
    return (bitmap & bit) == 0;
  }

  void expireOldIds() {
    previous = current;
    current = new Long2LongHashMap(0);
  }
}
