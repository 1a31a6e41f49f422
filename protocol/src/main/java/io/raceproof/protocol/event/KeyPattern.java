package io.raceproof.protocol.event;

import io.raceproof.protocol.codec.Hashing;

/**
 * Generalizes a key or URL path by replacing its ids with {@code {}}. A pure function of the text,
 * so that every process infers the same pattern. An id that is a word is not recognized.
 */
public final class KeyPattern {
  public static final String PLACEHOLDER = "{}";

  private static final String SEGMENT_DELIMITERS = ":/|#=&?,; ";
  private static final int MAX_WORD_SEGMENT_LENGTH = 40;
  private static final int MIN_HEX_ID_LENGTH = 8;
  private static final int MIN_RANDOM_ID_LENGTH = 20;
  private static final int MIN_WORD_LENGTH = 3;

  private KeyPattern() {}

  public static long hashPattern(String key) {
    return Hashing.hashText(inferPattern(key));
  }

  /** Returns the pattern of {@code key} as a glob for the configuration. */
  public static String inferGlob(String key) {
    return inferPattern(key).replace(PLACEHOLDER, "*");
  }

  public static String inferPattern(String key) {
    int columnEnd = key.indexOf('=') < 0 ? -1 : findColumnEnd(key, key.indexOf(':'));
    if (columnEnd > 0 && key.lastIndexOf('/', columnEnd) < 0) {
      return inferSqlPattern(key, columnEnd);
    }
    StringBuilder pattern = new StringBuilder(key.length());
    int start = 0;
    for (int index = 0; index < key.length(); index++) {
      char character = key.charAt(index);
      if (!isLowerCase(character)
          && !(character >= '0' && character <= '9')
          && SEGMENT_DELIMITERS.indexOf(character) >= 0) {
        appendSegment(key, start, index, pattern);
        pattern.append(character);
        start = index + 1;
      }
    }
    appendSegment(key, start, key.length(), pattern);
    return pattern.toString();
  }

  /** In the key of a SQL row or predicate, such as {@code users:name=ann}, every value is an id. */
  private static String inferSqlPattern(String key, int firstColumnEnd) {
    StringBuilder pattern =
        new StringBuilder().append(key, 0, firstColumnEnd + 1).append(PLACEHOLDER);
    for (int comma = key.indexOf(',', firstColumnEnd);
        comma >= 0;
        comma = key.indexOf(',', comma + 1)) {
      int columnEnd = findColumnEnd(key, comma);
      if (columnEnd > 0) {
        pattern.append(key, comma, columnEnd + 1).append(PLACEHOLDER);
      }
    }
    return pattern.toString();
  }

  /** Returns the index of the {@code =} that ends a name after {@code separatorIndex}, or -1. */
  private static int findColumnEnd(String key, int separatorIndex) {
    int index = separatorIndex + 1;
    while (index < key.length()
        && (Character.isLetterOrDigit(key.charAt(index)) || key.charAt(index) == '_')) {
      index++;
    }
    return separatorIndex > 0 && index > separatorIndex + 1 && key.startsWith("=", index)
        ? index
        : -1;
  }

  /** Keeps the words around an id, as in {@code stock_42_count}. An email address has none. */
  private static void appendSegment(String key, int start, int end, StringBuilder pattern) {
    if (isEmailAddress(key, start, end)) {
      pattern.append(PLACEHOLDER);
    } else if (containsId(key, start, end) && !isApiVersion(key, start, end)) {
      int idStart = skipLeadingWords(key, start, end);
      pattern
          .append(key, start, idStart)
          .append(PLACEHOLDER)
          .append(key, skipTrailingWords(key, idStart, end), end);
    } else {
      pattern.append(key, start, end);
    }
  }

  private static boolean isApiVersion(String key, int start, int end) {
    return end - start == 2 && key.startsWith("/v", start - 1) && key.startsWith("/", end);
  }

  private static boolean isEmailAddress(String key, int start, int end) {
    for (int index = start; index < end; index++) {
      if (key.charAt(index) == '@' || (key.charAt(index) == '%' && key.startsWith("%40", index))) {
        return true;
      }
    }
    return false;
  }

  private static boolean containsId(String key, int start, int end) {
    boolean hexadecimal = end - start >= MIN_HEX_ID_LENGTH;
    int capitalCount = 0;
    for (int index = start; index < end; index++) {
      char character = key.charAt(index);
      if ((character >= '0' && character <= '9') || character == '\\') {
        return true;
      }
      hexadecimal = hexadecimal && Character.digit(character, 16) >= 0;
      capitalCount += character >= 'A' && character <= 'Z' ? 1 : 0;
    }
    // Random letters have more capitals than camel case has, and fewer than a constant has.
    int length = end - start;
    boolean random =
        length >= MIN_RANDOM_ID_LENGTH
            && capitalCount * 10 > length * 3
            && capitalCount * 10 < length * 7;
    return hexadecimal || random || end - start > MAX_WORD_SEGMENT_LENGTH;
  }

  private static int skipLeadingWords(String key, int start, int end) {
    int wordStart = start;
    for (int index = start; index < end; index++) {
      if (isWordSeparator(key.charAt(index))) {
        if (!isWord(key, wordStart, index)) {
          break;
        }
        wordStart = index + 1;
      }
    }
    return wordStart;
  }

  private static int skipTrailingWords(String key, int start, int end) {
    int wordEnd = end;
    for (int index = end - 1; index > start; index--) {
      if (isWordSeparator(key.charAt(index))) {
        if (!isWord(key, index + 1, wordEnd)) {
          break;
        }
        wordEnd = index;
      }
    }
    return wordEnd;
  }

  private static boolean isWord(String key, int start, int end) {
    for (int index = start; index < end; index++) {
      if (!isLowerCase(key.charAt(index))) {
        return false;
      }
    }
    return end - start >= MIN_WORD_LENGTH && !containsId(key, start, end);
  }

  private static boolean isWordSeparator(char character) {
    return character == '-' || character == '_' || character == '.';
  }

  private static boolean isLowerCase(char character) {
    return character >= 'a' && character <= 'z';
  }
}
