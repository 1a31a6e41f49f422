package io.raceproof.protocol.event;

import io.raceproof.protocol.codec.Hashing;

/**
 * Generalizes a key or URL path by replacing its ids with {@code {}}. A pure function of the text,
 * so that every process infers the same pattern. An id made only of letters is not recognized.
 */
public final class KeyPattern {
  public static final String PLACEHOLDER = "{}";

  private static final String SEGMENT_DELIMITERS = ":/|#=&?,; ";
  private static final int MAX_WORD_SEGMENT_LENGTH = 40;
  private static final int MIN_HEX_ID_LENGTH = 8;

  private KeyPattern() {}

  public static long hashPattern(String key) {
    return Hashing.hashText(inferPattern(key));
  }

  public static String inferPattern(String key) {
    StringBuilder pattern = new StringBuilder(key.length());
    int start = 0;
    for (int index = 0; index < key.length(); index++) {
      char character = key.charAt(index);
      if (!isLowerCase(character) && SEGMENT_DELIMITERS.indexOf(character) >= 0) {
        appendSegment(key, start, index, pattern);
        pattern.append(character);
        start = index + 1;
      }
    }
    appendSegment(key, start, key.length(), pattern);
    return pattern.toString();
  }

  private static void appendSegment(String key, int start, int end, StringBuilder pattern) {
    if (isId(key, start, end)) {
      pattern.append(key, start, skipLeadingWords(key, start, end)).append(PLACEHOLDER);
    } else {
      pattern.append(key, start, end);
    }
  }

  private static boolean isId(String key, int start, int end) {
    boolean hexadecimal = end - start >= MIN_HEX_ID_LENGTH;
    for (int index = start; index < end; index++) {
      char character = key.charAt(index);
      if ((character >= '0' && character <= '9') || character == '@' || character == '\\') {
        return true;
      }
      hexadecimal &= Character.digit(character, 16) >= 0;
    }
    return hexadecimal || end - start > MAX_WORD_SEGMENT_LENGTH;
  }

  /**
   * Returns the index after the words that prefix an id, such as {@code stock_} in {@code
   * stock_42}.
   */
  private static int skipLeadingWords(String key, int start, int end) {
    int wordStart = start;
    boolean hexadecimal = true;
    for (int index = start; index < end; index++) {
      char character = key.charAt(index);
      if (isLowerCase(character)) {
        hexadecimal &= character <= 'f';
      } else if ((character == '-' || character == '_') && index - wordStart >= 3 && !hexadecimal) {
        wordStart = index + 1;
        hexadecimal = true;
      } else {
        break;
      }
    }
    return wordStart;
  }

  private static boolean isLowerCase(char character) {
    return character >= 'a' && character <= 'z';
  }
}
