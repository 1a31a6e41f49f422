package io.raceproof.protocol.event;

import io.raceproof.protocol.codec.Hashing;
import java.util.regex.Pattern;

/**
 * Generalizes a key or URL path by replacing its ids with {@code {}}. A pure function of the text,
 * so that every process infers the same pattern. An id made only of letters is not recognized.
 */
public final class KeyPattern {
  public static final String PLACEHOLDER = "{}";

  private static final String SEGMENT_DELIMITERS = ":/|#=&?,; ";
  private static final int MAX_WORD_SEGMENT_LENGTH = 40;
  private static final int MIN_HEX_ID_LENGTH = 8;
  private static final int MIN_WORD_LENGTH = 3;

  /** In the key of a SQL row or predicate, such as {@code users:name=ann}, every value is an id. */
  private static final Pattern SQL_KEY_PREFIX = Pattern.compile("[\\w.]+:\\w+=");

  private static final Pattern SQL_VALUE = Pattern.compile("=.*?(?=,\\w+=|\\z)", Pattern.DOTALL);

  private KeyPattern() {}

  public static long hashPattern(String key) {
    return Hashing.hashText(inferPattern(key));
  }

  public static String inferPattern(String key) {
    if (key.indexOf('=') > 0 && SQL_KEY_PREFIX.matcher(key).lookingAt()) {
      return SQL_VALUE.matcher(key).replaceAll("=" + PLACEHOLDER);
    }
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
    for (int index = start; index < end; index++) {
      char character = key.charAt(index);
      if ((character >= '0' && character <= '9') || character == '\\') {
        return true;
      }
      hexadecimal = hexadecimal && Character.digit(character, 16) >= 0;
    }
    return hexadecimal || end - start > MAX_WORD_SEGMENT_LENGTH;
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
