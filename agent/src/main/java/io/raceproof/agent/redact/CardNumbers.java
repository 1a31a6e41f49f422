package io.raceproof.agent.redact;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Replaces payment card numbers: 13 to 19 digits with a valid Luhn check digit that have a major
 * network's prefix and length, are grouped, or follow a name such as {@code card}. A token keeps
 * the first four digits and the grouping, and passes the Luhn check.
 */
final class CardNumbers {
  static final int MIN_DIGIT_COUNT = 13;
  private static final int MAX_DIGIT_COUNT = 19;
  private static final int KEPT_DIGIT_COUNT = 4;
  private static final int MIN_GROUP_LENGTH = 4;
  private static final int MAX_GROUP_LENGTH = 6;

  private static final int NAME_DISTANCE_BYTES = 32;
  private static final Pattern CARD_NAME = Pattern.compile("(?i)(card|\\bpan\\b|\\bcc)[^,&]*$");

  private CardNumbers() {}

  static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  /** Returns {@code text} itself if it holds no card number, and otherwise a redacted copy. */
  static byte[] redact(byte[] text, Tokenizer tokenizer) {
    byte[] result = text;
    // Every card number covers one of the probed indices.
    for (int probe = MIN_DIGIT_COUNT - 1; probe < text.length; probe += MIN_DIGIT_COUNT) {
      if (!isNumberPart(text[probe])) {
        continue;
      }
      int start = probe;
      while (start > 0 && isNumberPart(text[start - 1])) {
        start--;
      }
      while (probe < text.length && isNumberPart(text[probe])) {
        probe++;
      }
      for (; start + MIN_DIGIT_COUNT <= probe; start++) {
        int[] digitIndices = startsNumber(text, start) ? matchCard(text, start) : null;
        if (digitIndices != null) {
          result = result == text ? text.clone() : result;
          replaceCard(result, digitIndices, tokenizer);
          start = digitIndices[digitIndices.length - 1];
        }
      }
    }
    return result;
  }

  static boolean isNumberPart(int character) {
    return isDigit(character)
        || character == ' '
        || character == '-'
        || character == '+'
        || character == '%';
  }

  /** Excludes the middle of a number, and the fraction of a decimal one. */
  private static boolean startsNumber(byte[] text, int index) {
    boolean followsEscape = index >= 3 && text[index - 3] == '%';
    boolean followsDigit = index >= 1 && isDigit(text[index - 1]) && !followsEscape;
    boolean isFraction = index >= 2 && text[index - 1] == '.' && isDigit(text[index - 2]);
    return text[index] >= '2' && text[index] <= '6' && !followsDigit && !isFraction;
  }

  /** Returns the indices of the digits of the card number at {@code start}, if there is one. */
  private static int @Nullable [] matchCard(byte[] text, int start) {
    int[] indices = new int[MAX_DIGIT_COUNT];
    int count = 0;
    int index = start;
    while (true) {
      int groupStart = index;
      for (; index < text.length && isDigit(text[index]); index++) {
        if (count == MAX_DIGIT_COUNT) {
          return null;
        }
        indices[count++] = index;
      }
      if (count >= MIN_DIGIT_COUNT
          && sumLuhn(text, indices, count) % 10 == 0
          && (hasNetworkPrefix(text, start, count)
              || groupStart > start
              || followsCardName(text, start))) {
        return Arrays.copyOf(indices, count);
      }
      int groupLength = index - groupStart;
      if (groupLength < MIN_GROUP_LENGTH
          || groupLength > MAX_GROUP_LENGTH
          || index == text.length
          || !isNumberPart(text[index])) {
        return null;
      }
      index += text[index] == '%' ? 3 : 1;
    }
  }

  /** The common prefixes and lengths, few enough that most numeric ids do not have them. */
  private static boolean hasNetworkPrefix(byte[] text, int start, int digitCount) {
    int second = text[start + 1] - '0';
    return switch (text[start]) {
      case '2' -> digitCount == 16 && second >= 2 && second <= 7;
      case '3' ->
          digitCount
              == switch (second) {
                case 4, 7 -> 15;
                case 0, 6, 8 -> 14;
                case 5 -> 16;
                default -> 0;
              };
      default -> digitCount == 16;
    };
  }

  /** Whether a name such as {@code card_number} precedes the number at {@code start}. */
  private static boolean followsCardName(byte[] text, int start) {
    int length = Math.min(start, NAME_DISTANCE_BYTES);
    return CARD_NAME
        .matcher(new String(text, start - length, length, StandardCharsets.ISO_8859_1))
        .find();
  }

  private static int sumLuhn(byte[] text, int[] indices, int count) {
    int sum = 0;
    for (int position = 0; position < count; position++) {
      int digit = (text[indices[count - 1 - position]] - '0') << (position & 1);
      sum += digit > 9 ? digit - 9 : digit;
    }
    return sum;
  }

  private static void replaceCard(byte[] text, int[] indices, Tokenizer tokenizer) {
    int count = indices.length;
    byte[] digits = new byte[count];
    for (int position = 0; position < count; position++) {
      digits[position] = text[indices[position]];
    }
    byte[] stream = tokenizer.deriveBytes(digits, count);
    for (int position = KEPT_DIGIT_COUNT; position < count; position++) {
      text[indices[position]] = (byte) ('0' + (stream[position] & 0xff) % 10);
    }
    text[indices[count - 1]] = '0';
    text[indices[count - 1]] = (byte) ('0' + (10 - sumLuhn(text, indices, count) % 10) % 10);
  }
}
