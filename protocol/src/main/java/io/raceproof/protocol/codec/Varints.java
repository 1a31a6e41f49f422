package io.raceproof.protocol.codec;

/**
 * Reads the varints of {@link ByteWriter} at an offset that the caller keeps in a local variable.
 * For the accesses on a collector's critical path, that is three times as fast as a {@link
 * ByteReader}.
 */
public final class Varints {
  private static final int MAX_BYTES = 10;

  private Varints() {}

  /** Returns the end of the varint at {@code offset}, or throws {@link FormatException}. */
  public static int findEnd(byte[] array, int offset, int limit) {
    if (offset < limit && array[offset] >= 0) {
      return offset + 1;
    }
    int end = offset + 1;
    while (end < limit && array[end] < 0) {
      end++;
    }
    if (end >= limit || end - offset >= MAX_BYTES) {
      throw createError(offset, limit);
    }
    return end + 1;
  }

  /** Decodes a varint that {@link #findEnd} has accepted. */
  public static long decodeUnsigned(byte[] array, int offset) {
    int next = array[offset];
    long value = next & 0x7f;
    for (int count = 1; next < 0; count++) {
      next = array[offset + count];
      value |= (long) (next & 0x7f) << (7 * count);
    }
    return value;
  }

  /** As {@link #decodeUnsigned}, for a zigzag-encoded value. */
  public static long decodeSigned(byte[] array, int offset) {
    long value = decodeUnsigned(array, offset);
    return (value >>> 1) ^ -(value & 1);
  }

  /** As {@link #decodeUnsigned}, but throws unless the value is below {@code size}. */
  public static int decodeIndex(byte[] array, int offset, int size) {
    long index = decodeUnsigned(array, offset);
    if (index < 0 || index >= size) {
      throw createIndexError(index, size);
    }
    return (int) index;
  }

  static FormatException createIndexError(long index, int size) {
    return new FormatException("index " + index + " exceeds a table of " + size + " entries");
  }

  private static FormatException createError(int offset, int limit) {
    return new FormatException(
        limit - offset > MAX_BYTES
            ? "varint at offset " + offset + " is longer than " + MAX_BYTES + " bytes"
            : "truncated input: the varint at offset " + offset + " does not end before " + limit);
  }
}
