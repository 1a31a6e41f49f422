package io.raceproof.protocol.codec;

/** The 64-bit hash behind resource, site, pattern and message ids. Stored formats depend on it. */
public final class Hashing {
  private static final long FNV_OFFSET_BASIS = 0xcbf29ce484222325L;
  private static final long FNV_PRIME = 0x100000001b3L;
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private Hashing() {}

  public static long hashText(String text) {
    long hash = FNV_OFFSET_BASIS;
    for (int index = 0; index < text.length(); index++) {
      hash = (hash ^ text.charAt(index)) * FNV_PRIME;
    }
    return mixBits(hash);
  }

  public static long hashBytes(byte[] bytes) {
    long hash = bytes.length;
    int index = 0;
    for (; index <= bytes.length - Long.BYTES; index += Long.BYTES) {
      hash = combineHashes(hash, (long) ByteReader.LONG_VIEW.get(bytes, index));
    }
    long tail = 0;
    for (; index < bytes.length; index++) {
      tail = (tail << 8) | (bytes[index] & 0xff);
    }
    return combineHashes(hash, tail);
  }

  /** Combines two values; the result depends on their order. */
  public static long combineHashes(long first, long second) {
    return mixBits((first + 1) * GOLDEN_RATIO + second);
  }

  /** The SplitMix64 finalizer: a bijection with full avalanche. */
  public static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
