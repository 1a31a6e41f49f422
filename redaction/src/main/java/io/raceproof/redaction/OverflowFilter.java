package io.raceproof.redaction;

import io.raceproof.payload.format.Ascii;
import java.util.BitSet;

/**
 * A Bloom filter of the secrets for which an entry has no more capacity. It never forgets one: as
 * it fills, it also matches other words of the same lengths. Thread-safe.
 */
final class OverflowFilter {
  private static final int HASH_BITS = 18;
  private static final int HASH_COUNT = 3;
  static final int SIZE_BYTES = (1 << HASH_BITS) / Byte.SIZE;

  private final BitSet bits = new BitSet(1 << HASH_BITS);
  private final BitSet lengths = new BitSet();

  private int secretCount;

  synchronized int getSecretCount() {
    return secretCount;
  }

  synchronized void addSecret(byte[] secret) {
    secretCount++;
    long hash = 0;
    for (byte character : secret) {
      hash = extendHash(hash, character);
    }
    for (int index = 0; index < HASH_COUNT; index++) {
      bits.set(getBit(hash, index));
    }
    lengths.set(secret.length);
  }

  /** Returns the end of the longest secret that starts at {@code start} and ends a word, or -1. */
  synchronized int matchSecret(byte[] text, int start, int end) {
    int matchEnd = -1;
    long hash = 0;
    for (int index = start; index < Math.min(end, start + lengths.length() - 1); ) {
      hash = extendHash(hash, text[index++]);
      if (lengths.get(index - start)
          && (index == end || !Ascii.isAlphanumeric(text[index]))
          && containsHash(hash)) {
        matchEnd = index;
      }
    }
    return matchEnd;
  }

  private boolean containsHash(long hash) {
    for (int index = 0; index < HASH_COUNT; index++) {
      if (!bits.get(getBit(hash, index))) {
        return false;
      }
    }
    return true;
  }

  private static long extendHash(long hash, byte character) {
    return (Long.rotateLeft(hash, 23) + character + 1) * 0x9e3779b97f4a7c15L;
  }

  private static int getBit(long hash, int index) {
    return (int) ((hash << (index * HASH_BITS)) >>> (Long.SIZE - HASH_BITS));
  }
}
