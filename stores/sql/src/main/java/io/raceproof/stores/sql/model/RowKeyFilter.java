package io.raceproof.stores.sql.model;

import io.raceproof.protocol.codec.Hashing;
import java.util.BitSet;
import java.util.Set;

/**
 * A Bloom filter of the row keys that a query returned, in at most 1 KiB. A false positive only
 * adds a conflict. Immutable.
 */
final class RowKeyFilter {
  private static final int BITS_PER_KEY = 64;
  private static final int MAX_BIT_COUNT = 8192;
  private static final int HASH_COUNT = 4;

  private final int bitCount;
  private final BitSet bits;

  RowKeyFilter(Set<String> keys) {
    bitCount = (int) Math.min(MAX_BIT_COUNT, (long) BITS_PER_KEY * (keys.size() + 1));
    bits = new BitSet(bitCount);
    for (String key : keys) {
      long hash = Hashing.hashText(key);
      for (int index = 0; index < HASH_COUNT; index++) {
        bits.set(getBitIndex(hash, index));
      }
    }
  }

  boolean mayContainAny(Set<String> keys) {
    return keys.stream().mapToLong(Hashing::hashText).anyMatch(this::mayContain);
  }

  private boolean mayContain(long hash) {
    for (int index = 0; index < HASH_COUNT; index++) {
      if (!bits.get(getBitIndex(hash, index))) {
        return false;
      }
    }
    return true;
  }

  private int getBitIndex(long hash, int index) {
    return Math.floorMod(Hashing.combineHashes(hash, index), bitCount);
  }
}
