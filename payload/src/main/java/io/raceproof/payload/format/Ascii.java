package io.raceproof.payload.format;

/** Character classes and searches on ranges of bytes. */
public final class Ascii {
  private static final byte[] ALPHANUMERIC =
      ByteTable.createTable(character -> isLetter(character) || isDigit(character) ? 1 : 0);

  private Ascii() {}

  public static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  public static boolean isUpperCase(int character) {
    return character >= 'A' && character <= 'Z';
  }

  /** Folds ASCII letters only, since other characters stand for bytes. */
  public static String foldCase(String word) {
    char[] folded = word.toCharArray();
    for (int index = 0; index < folded.length; index++) {
      folded[index] = isUpperCase(folded[index]) ? (char) (folded[index] | 0x20) : folded[index];
    }
    return new String(folded);
  }

  public static boolean isLetter(int character) {
    return isUpperCase(character & ~0x20);
  }

  public static boolean isAlphanumeric(int character) {
    return character <= 0xff && ALPHANUMERIC[character & 0xff] != 0;
  }

  public static boolean isWhitespace(int character) {
    return character == ' ' || character == '\n' || character == '\r' || character == '\t';
  }

  /** Whether the range has a control character other than whitespace. */
  public static boolean isBinary(byte[] text, int start, int end) {
    for (int index = start; index < end; index++) {
      if ((text[index] & 0xe0) == 0 && !isWhitespace(text[index])) {
        return true;
      }
    }
    return false;
  }

  public static int skipWhitespace(byte[] text, int start, int end) {
    int index = start;
    while (index < end && text[index] <= ' ' && isWhitespace(text[index])) {
      index++;
    }
    return index;
  }

  /** {@code prefix} has one character for each byte. */
  public static boolean hasPrefix(byte[] text, int start, int end, String prefix) {
    if (end - start < prefix.length()) {
      return false;
    }
    for (int index = 0; index < prefix.length(); index++) {
      if (text[start + index] != (byte) prefix.charAt(index)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the first index of {@code pattern} in the range, or {@code end} if it is absent. */
  public static int findText(byte[] text, int start, int end, String pattern) {
    char first = pattern.charAt(0);
    int index = start - 1;
    do {
      index = PackedBytes.findEither(text, index + 1, end, first, first);
    } while (index < end && !hasPrefix(text, index, end, pattern));
    return index;
  }

  /** Returns the first index of any of {@code characters} in the range, or {@code end}. */
  public static int findAny(byte[] text, int start, int end, String characters) {
    int index = start;
    while (index < end && characters.indexOf(text[index]) < 0) {
      index++;
    }
    return index;
  }

  /** Returns the end of the run of letters, digits and {@code punctuation} at {@code start}. */
  public static int skipAlphanumeric(byte[] text, int start, int end, String punctuation) {
    int index = start;
    while (index < end && (isAlphanumeric(text[index]) || punctuation.indexOf(text[index]) >= 0)) {
      index++;
    }
    return index;
  }
}
