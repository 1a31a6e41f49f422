package io.raceproof.payload.format;

import java.util.function.IntUnaryOperator;

/**
 * A precomputed function of a byte. A lookup has no branch, whereas a test such as "digit or
 * letter" is mispredicted on about every second character of a random id.
 */
public final class ByteTable {
  private ByteTable() {}

  /** Returns the results of {@code function}, indexed by the unsigned byte. */
  public static byte[] createTable(IntUnaryOperator function) {
    byte[] table = new byte[256];
    for (int character = 0; character < table.length; character++) {
      table[character] = (byte) function.applyAsInt(character);
    }
    return table;
  }
}
