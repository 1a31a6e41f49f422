package io.raceproof.agent.redact;

import io.raceproof.payload.serial.JavaSerialization;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds in one pass which kinds of secret a text may hold, so that most texts need no other scan.
 * It is a shift-and automaton in one word, where each pattern has one bit for each character:
 *
 * <pre>
 * bits 0-12 start of a card number | 13-15 "eyJ" | 16-63 twelve patterns for the ends of names
 * </pre>
 *
 * <p>Names share patterns if there are more, which only adds false positives. Immutable.
 */
final class SecretScanner {
  private static final int JWT_BIT = CardNumbers.MIN_DIGIT_COUNT;
  private static final int NAMES_BIT = JWT_BIT + JsonWebTokens.JSON_PREFIX.length();
  private static final int SUFFIX_LENGTH = 3;
  private static final int NAME_PATTERN_COUNT = (Long.SIZE - NAMES_BIT) / (SUFFIX_LENGTH + 1);

  static final long CARD_MASK = 1L << (JWT_BIT - 1);
  static final long JWT_MASK = 1L << (NAMES_BIT - 1);
  static final long FIELD_MASK = 0x8888_8888_8888_8888L << NAMES_BIT;
  static final long ANY_MASK = CARD_MASK | JWT_MASK | FIELD_MASK;

  private static final long FIRST_BITS = (ANY_MASK << 1) | 1;

  /** For each byte, the bits of the pattern positions that accept it. */
  private final long[] acceptingBits = new long[256];

  SecretScanner(Collection<String> fieldNames) {
    acceptCharacters(0, "23456");
    for (int character = 0; character < acceptingBits.length; character++) {
      acceptingBits[character] |= CardNumbers.isNumberPart(character) ? (1L << JWT_BIT) - 2 : 0;
    }
    for (int bit = JWT_BIT; bit < NAMES_BIT; bit++) {
      acceptingBits[JsonWebTokens.JSON_PREFIX.charAt(bit - JWT_BIT)] |= 1L << bit;
    }
    Set<String> suffixes = new HashSet<>();
    for (String fieldName : fieldNames) {
      String name = FieldValues.normalizeName(fieldName);
      String suffix = name.substring(Math.max(0, name.length() - SUFFIX_LENGTH));
      if (suffixes.add(suffix)) {
        addSuffix(NAMES_BIT + suffixes.size() % NAME_PATTERN_COUNT * (SUFFIX_LENGTH + 1), suffix);
      }
    }
  }

  /** Returns a word that intersects the mask of each kind of secret that {@code text} holds. */
  long scanText(byte[] text) {
    long[] accepting = acceptingBits;
    // The first position of a name may lie before the text, if the name is short.
    long state = FIELD_MASK >>> SUFFIX_LENGTH;
    long matches = JavaSerialization.hasHeader(text) ? FIELD_MASK : 0;
    // Two overlapping halves are scanned together, because each step waits for the previous one.
    int offset = Math.max(0, text.length - CardNumbers.MIN_DIGIT_COUNT) / 2;
    long secondState = 0;
    for (int index = 0; index < text.length - offset; index++) {
      state = ((state << 1) | FIRST_BITS) & accepting[text[index] & 0xff];
      secondState = ((secondState << 1) | FIRST_BITS) & accepting[text[index + offset] & 0xff];
      matches |= state | secondState;
    }
    return matches;
  }

  /** A separator between the last letters moves each earlier letter one position back. */
  private void addSuffix(int firstBit, String suffix) {
    int length = suffix.length();
    for (int character = 0;
        length < SUFFIX_LENGTH && character < acceptingBits.length;
        character++) {
      acceptingBits[character] |= 1L << firstBit;
    }
    acceptCharacters(firstBit, suffix.substring(0, length - 1) + "_-");
    acceptCharacters(firstBit + 1, suffix.substring(length - 2, length - 1) + "_-");
    acceptCharacters(firstBit + 2, suffix.substring(length - 1));
    acceptCharacters(firstBit + 3, "\"\\=");
  }

  private void acceptCharacters(int bit, String characters) {
    for (int index = 0; index < characters.length(); index++) {
      acceptingBits[characters.charAt(index) & 0xff] |= 1L << bit;
      acceptingBits[Character.toUpperCase(characters.charAt(index)) & 0xff] |= 1L << bit;
    }
  }
}
