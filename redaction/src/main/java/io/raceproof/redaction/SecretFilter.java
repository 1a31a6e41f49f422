package io.raceproof.redaction;

/**
 * Rules out the indexes at which none of a set of secrets can start, by their first three bytes and
 * their minimum length. Immutable.
 */
final class SecretFilter {
  static final int PREFIX_LENGTH = 3;
  private static final int HASH_BITS = 10;

  static final SecretFilter EMPTY =
      new SecretFilter(new long[(1 << HASH_BITS) / Long.SIZE], Integer.MAX_VALUE);

  private final long[] prefixBits;
  private final int minLength;

  private SecretFilter(long[] prefixBits, int minLength) {
    this.prefixBits = prefixBits;
    this.minLength = minLength;
  }

  SecretFilter withSecret(byte[] secret) {
    long[] extended = prefixBits.clone();
    int bit = hashPrefix(secret, 0);
    extended[bit / Long.SIZE] |= 1L << bit;
    return new SecretFilter(extended, Math.min(minLength, secret.length));
  }

  /** Whether a secret may start at {@code index} of a text that ends at {@code end}. */
  boolean mayStartAt(byte[] text, int index, int end) {
    return end - index >= minLength && containsPrefix(text, index);
  }

  boolean mayOccurIn(byte[] text, int start, int end) {
    return end - start >= minLength && findCandidate(text, start, end, end) < end;
  }

  /** Returns the first index in {@code [start, limit)} that passes the filter, or {@code limit}. */
  int findCandidate(byte[] text, int start, int limit, int end) {
    int scanEnd = Math.min(limit, end - minLength + 1);
    for (int index = start; index < scanEnd; index++) {
      if (containsPrefix(text, index)) {
        return index;
      }
    }
    return limit;
  }

  private boolean containsPrefix(byte[] text, int index) {
    int bit = hashPrefix(text, index);
    return (prefixBits[bit / Long.SIZE] & (1L << bit)) != 0;
  }

  private static int hashPrefix(byte[] text, int index) {
    int prefix = text[index] << 16 ^ text[index + 1] << 8 ^ text[index + 2];
    return (prefix * 0x9e3779b1) >>> (Integer.SIZE - HASH_BITS);
  }
}
