package io.raceproof.redaction;

import io.raceproof.payload.format.Ascii;
import io.raceproof.payload.token.CardNumbers;
import io.raceproof.payload.token.Shapes;

/**
 * What a name says about its values. A value is replaced only if it can be what the name says, so
 * that the count in {@code "phone": 12} and the state in {@code "otp": "SENT"} stay.
 */
enum Sensitivity {
  NONE,
  /** An amount, id, time or state. A short secret that equals its value does so by chance. */
  MEASURE,
  /** A name such as {@code value} or {@code new}, which means what its parent means. */
  INHERITED,
  /** A name such as {@code key}, whose value names its siblings. */
  LABEL,
  /**
   * A name such as {@code type}, whose value may instead name an event, as {@code PIN_RESET} does.
   */
  TYPE_LABEL,
  /** A word such as {@code invite}, which precedes tokens and ids alike. */
  LINK,
  /** A token in a login. Elsewhere as likely a business object, whose id other requests record. */
  SESSION,
  CARD,
  /** A phone or identity number. */
  IDENTIFIER,
  /** A card's security code. */
  CARD_CODE,
  /** A PIN or a one-time code. */
  CODE,
  TOKEN,
  /** A name that mentions a secret without ending in it, such as {@code password_of_user}. */
  RELATED,
  /** A person's name, street or date of birth. */
  PERSONAL,
  /** A postal address, or else that of a host or wallet, which has no space. */
  ADDRESS,
  SECRET,
  /** Every value at any depth. */
  CONFIGURED;

  static final int MIN_TOKEN_LENGTH = 16;
  private static final int MIN_DATE_DIGIT_COUNT = 6;
  private static final int MIN_RANDOM_LENGTH = 20;
  private static final int MIN_SINGLE_CASE_RANDOM_LENGTH = 32;

  boolean isSensitive() {
    return compareTo(CARD) >= 0;
  }

  /** Whether such a name, as the value of {@code label}, makes its siblings sensitive. */
  boolean isSensitiveUnder(Sensitivity label) {
    return isSensitive() && !(label == TYPE_LABEL && this == RELATED);
  }

  /** Whether the value {@code text[start, end)} is replaced under such a name. */
  boolean coversValue(byte[] text, int start, int end) {
    if (compareTo(LINK) < 0 || start == end) {
      return false;
    }
    int length = end - start;
    int digitCount = Shapes.countDigits(text, start, end);
    int upperCount = 0;
    int letterCount = 0;
    for (int index = start; index < end; index++) {
      upperCount += Ascii.isUpperCase(text[index]) ? 1 : 0;
      letterCount += Ascii.isLetter(text[index]) || text[index] < 0 ? 1 : 0;
    }
    if (Shapes.isDate(text, start, end)) {
      return this == PERSONAL || this == SECRET || this == CONFIGURED;
    } else if (isConstant(text, start, end) || isDecimal(text, start, end, digitCount)) {
      return (this == CONFIGURED && digitCount > 0) || (this == SECRET && digitCount >= 4);
    }
    boolean mixedCase = upperCount * 6 >= length && (letterCount - upperCount) * 6 >= length;
    boolean enumLike = digitCount == 0 && !mixedCase && Ascii.findText(text, start, end, "_") < end;
    return switch (this) {
      case LINK, SESSION ->
          length >= MIN_RANDOM_LENGTH
              && Ascii.findAny(text, start, end, " :") == end
              && (mixedCase
                  || (digitCount > 0
                      && letterCount > 0
                      && digitCount + letterCount == length
                      && (length >= MIN_SINGLE_CASE_RANDOM_LENGTH
                          || (upperCount > 0
                              && upperCount < letterCount
                              && hasScatteredDigits(text, start, end)))));
      case CARD -> CardNumbers.isCardNumber(Shapes.removePunctuation(text, start, end));
      case IDENTIFIER ->
          digitCount >= 5
              && digitCount + letterCount >= 7
              && Shapes.matchUuid(text, start, end) < 0;
      case CARD_CODE, CODE ->
          letterCount == 0
              ? digitCount >= (this == CODE ? 4 : 3) && digitCount <= 9
              : length >= 6 && (digitCount > 0 || (length >= 10 && !enumLike));
      case TOKEN -> length >= MIN_TOKEN_LENGTH && letterCount > 0 && !enumLike;
      case RELATED ->
          length >= 8
              && letterCount > 0
              && (digitCount > 0 || mixedCase)
              && Shapes.matchUuid(text, start, end) < 0;
      case ADDRESS -> letterCount > 0 && Ascii.findText(text, start, end, " ") < end;
      case PERSONAL ->
          (letterCount > 0 || digitCount >= MIN_DATE_DIGIT_COUNT)
              && Shapes.matchUuid(text, start, end) < 0;
      case SECRET -> letterCount > 0 || digitCount >= 4;
      default -> true;
    };
  }

  /** Whether letters follow digits at least twice, as in a random string and in few names. */
  private static boolean hasScatteredDigits(byte[] text, int start, int end) {
    int runCount = 0;
    for (int index = start + 1; index < end; index++) {
      runCount += Ascii.isDigit(text[index - 1]) && !Ascii.isDigit(text[index]) ? 1 : 0;
    }
    return runCount >= 2;
  }

  private static boolean isDecimal(byte[] text, int start, int end, int digitCount) {
    int markCount =
        (text[start] == '-' ? 1 : 0) + (Ascii.findText(text, start, end, ".") < end ? 1 : 0);
    return markCount > 0 && digitCount + markCount == end - start;
  }

  private static boolean isConstant(byte[] text, int start, int end) {
    return switch (end - start) {
      case 4 ->
          Ascii.hasPrefix(text, start, end, "true") || Ascii.hasPrefix(text, start, end, "null");
      case 5 -> Ascii.hasPrefix(text, start, end, "false");
      default -> false;
    };
  }
}
