package io.raceproof.protocol.batch;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.Hashing;

/**
 * A Bloom filter of a batch's trace ids and message ids. All of an id's bits lie in one 64-byte
 * block, so a probe costs one cache miss. Immutable.
 */
public record LookupFilter(Bytes bits) {
  private static final int BYTES_PER_ID = 3;
  private static final int BITS_SET_PER_ID = 12;
  private static final int BLOCK_BYTES = 64;

  static LookupFilter of(long[] ids) {
    byte[] bits =
        new byte[(ids.length * BYTES_PER_ID + BLOCK_BYTES - 1) / BLOCK_BYTES * BLOCK_BYTES];
    for (long id : ids) {
      int block = findBlock(id, bits.length);
      for (int round = 0; round < BITS_SET_PER_ID; round++) {
        int bit = findBit(id, round);
        bits[block + (bit >> 3)] |= (byte) (1 << (bit & 7));
      }
    }
    return new LookupFilter(Bytes.wrap(bits));
  }

  public boolean mayContain(long id) {
    byte[] array = bits.unwrap();
    if (array.length < BLOCK_BYTES) {
      return false;
    }
    int block = findBlock(id, array.length);
    for (int round = 0; round < BITS_SET_PER_ID; round++) {
      int bit = findBit(id, round);
      if ((array[block + (bit >> 3)] & (1 << (bit & 7))) == 0) {
        return false;
      }
    }
    return true;
  }

  private static int findBlock(long id, int length) {
    return (int) (((Hashing.mixBits(id) >>> 32) * (length / BLOCK_BYTES)) >>> 32) * BLOCK_BYTES;
  }

  private static int findBit(long id, int round) {
    return (int) Hashing.combineHashes(round, id) & (BLOCK_BYTES * Byte.SIZE - 1);
  }
}
