package io.raceproof.payload.token;

import io.raceproof.payload.format.Ascii;
import java.util.Arrays;
import java.util.HexFormat;

/** Recognizes payment card numbers: 13 to 19 digits with a valid Luhn check digit. */
public final class CardNumbers {
  public static final int MIN_DIGIT_COUNT = 13;
  private static final int MAX_DIGIT_COUNT = 19;
  private static final String SEPARATORS = " -._/+\t";

  private static final int MAX_SEPARATOR_COUNT = 3;
  private static final byte LATIN_1_NO_BREAK_SPACE = (byte) 0xa0;
  private static final int MIN_HEX_CONTEXT_LENGTH = 4;

  private CardNumbers() {}

  /** Whether {@code digits}, which have no separators, may be a card number of any network. */
  public static boolean isCardNumber(byte[] digits) {
    int count = digits.length;
    return count >= MIN_DIGIT_COUNT
        && count <= MAX_DIGIT_COUNT
        && digits[0] >= '2'
        && digits[0] <= '6'
        && Shapes.countDigits(digits, 0, count) == count
        && sumLuhn(digits, count) % 10 == 0;
  }

  /**
   * Returns the end of the card number at {@code index} of {@code text[start, end)}, or -1. It must
   * have a major network's prefix and length, or groups of 4 to 6 digits.
   */
  public static int matchCard(byte[] text, int start, int index, int end) {
    if (end - index < MIN_DIGIT_COUNT
        || text[index] < '2'
        || text[index] > '6'
        || !Ascii.isDigit(text[index + 1])) {
      return -1;
    }
    byte[] digits = new byte[MAX_DIGIT_COUNT];
    int count = 0;
    int separatorStart = index;
    int separatorLength = 0;
    boolean usualGroups = true;
    for (int position = index, groupCount = 1; ; position += separatorLength, groupCount++) {
      int groupStart = position;
      for (; position < end && Ascii.isDigit(text[position]); position++) {
        if (count == MAX_DIGIT_COUNT) {
          return -1;
        }
        digits[count++] = text[position];
      }
      int groupLength = position - groupStart;
      boolean decimal = separatorLength == 1 && text[separatorStart] == '.' && groupCount == 2;
      if (groupLength > 0
          && count >= MIN_DIGIT_COUNT
          && !decimal
          && sumLuhn(digits, count) % 10 == 0
          && (hasNetworkPrefix(digits, count)
              || (groupCount > 1 && usualGroups && digits[0] > '2'))) {
        return isPartOfOtherValue(text, start, index, position, end) ? -1 : position;
      }
      usualGroups &= groupLength >= 4 && groupLength <= 6;
      int length = measureSeparator(text, position, end);
      if (groupLength < 2
          || length == 0
          || (length > 1 && groupLength < 4)
          || (groupCount > 1
              && !Arrays.equals(
                  text,
                  position,
                  position + length,
                  text,
                  separatorStart,
                  separatorStart + separatorLength))) {
        return -1;
      }
      separatorStart = position;
      separatorLength = length;
    }
  }

  /** Returns the length of the up to three separators at {@code start}. */
  private static int measureSeparator(byte[] text, int start, int end) {
    int index = start;
    for (int count = 0; count < MAX_SEPARATOR_COUNT && index < end; count++) {
      if (SEPARATORS.indexOf(text[index]) >= 0 || text[index] == LATIN_1_NO_BREAK_SPACE) {
        index++;
      } else if (Ascii.hasPrefix(text, index, end, "\302\240")) {
        index += 2;
      } else if (index + 2 < end && Ascii.hasPrefix(text, index, end, "\342\200")) {
        // U+2000 to U+203F, which hold the typographic spaces and dashes.
        index += 3;
      }
    }
    return index - start;
  }

  /** Whether {@code [from, to)} is a decimal fraction, or lies in a UUID or a hexadecimal id. */
  private static boolean isPartOfOtherValue(byte[] text, int start, int from, int to, int end) {
    for (int index = Math.max(start, to - Shapes.UUID_LENGTH); index <= from; index++) {
      if (Shapes.matchUuid(text, index, end) >= to) {
        return true;
      }
    }
    int wordStart = from;
    while (wordStart > Math.max(start, from - MIN_HEX_CONTEXT_LENGTH)
        && HexFormat.isHexDigit(text[wordStart - 1])) {
      wordStart--;
    }
    int wordEnd = to;
    while (wordEnd < Math.min(end, to + MIN_HEX_CONTEXT_LENGTH)
        && HexFormat.isHexDigit(text[wordEnd])) {
      wordEnd++;
    }
    return (from - wordStart) + (wordEnd - to) >= MIN_HEX_CONTEXT_LENGTH
        || (from - 2 >= start && text[from - 1] == '.' && Ascii.isDigit(text[from - 2]));
  }

  /** The common prefixes and lengths, few enough that most numeric ids do not have them. */
  private static boolean hasNetworkPrefix(byte[] digits, int count) {
    int second = digits[1] - '0';
    return switch (digits[0]) {
      case '2' -> count == 16 && second >= 2 && second <= 7;
      case '3' ->
          count
              == switch (second) {
                case 4, 7 -> 15;
                case 0, 6, 8 -> 14;
                case 5 -> 16;
                default -> 0;
              };
      default -> count == 16;
    };
  }

  static int sumLuhn(byte[] digits, int count) {
    int sum = 0;
    for (int position = 0; position < count; position++) {
      int digit = (digits[count - 1 - position] - '0') << (position & 1);
      sum += digit > 9 ? digit - 9 : digit;
    }
    return sum;
  }
}
