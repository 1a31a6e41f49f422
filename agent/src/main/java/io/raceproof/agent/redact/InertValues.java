package io.raceproof.agent.redact;

import io.raceproof.payload.format.Ascii;
import io.raceproof.payload.token.CardNumbers;
import io.raceproof.payload.token.Shapes;

/** Recognizes the values that are no document and hold no shape, as most values are. */
final class InertValues {
  /** Every numeric shape but a British insurance number has this many digits. */
  private static final int SCORE_LIMIT = 9;

  /** A provider's key in lower case has at least this length. */
  private static final int MIN_KEY_LENGTH = 20;

  /** What each byte adds to a value's score. Syntax of any format reaches the limit at once. */
  private static final byte[] WEIGHTS = new byte[256];

  static {
    for (int character = 0; character < WEIGHTS.length; character++) {
      if (character < ' ' || "@%=:/<>{[\"".indexOf(character) >= 0) {
        WEIGHTS[character] = SCORE_LIMIT;
      } else if (Ascii.isDigit(character)) {
        WEIGHTS[character] = 1;
      }
    }
  }

  private InertValues() {}

  static boolean isInert(byte[] text, int start, int end) {
    int score = 0;
    for (int index = start; index < end && score < SCORE_LIMIT; index++) {
      score += WEIGHTS[text[index] & 0xff];
    }
    if (score >= SCORE_LIMIT) {
      return Shapes.matchUuid(text, start, end) == end
          || Shapes.isDate(text, start, end)
          || isHexadecimalId(text, start, end);
    } else if (score >= TextRedaction.MIN_SHAPE_DIGIT_COUNT
        && hasCapitalAfterDigit(text, start, end)) {
      return false;
    }
    return end - start < TextRedaction.MIN_BASE64_LENGTH || !hasLongWord(text, start, end);
  }

  /** Only a card number or an IBAN can consist of lower-case hexadecimal digits. */
  private static boolean isHexadecimalId(byte[] text, int start, int end) {
    int runLength = 0;
    for (int index = start; index < end; index++) {
      runLength = Ascii.isDigit(text[index]) ? runLength + 1 : 0;
      if (runLength == CardNumbers.MIN_DIGIT_COUNT
          || (runLength == 0 && (text[index] < 'a' || text[index] > 'f'))) {
        return false;
      }
    }
    return Shapes.matchIban(text, start, end) < 0;
  }

  private static boolean hasCapitalAfterDigit(byte[] text, int start, int end) {
    boolean afterDigit = false;
    for (int index = start; index < end; index++) {
      afterDigit |= Ascii.isDigit(text[index]);
      if (afterDigit && Ascii.isUpperCase(text[index])) {
        return true;
      }
    }
    return false;
  }

  /** Whether a word may be a key, or Base64, which has capital letters. */
  private static boolean hasLongWord(byte[] text, int start, int end) {
    int wordStart = start;
    int maxLength = MIN_KEY_LENGTH;
    for (int index = start; index < end; index++) {
      maxLength = Ascii.isUpperCase(text[index]) ? TextRedaction.MIN_BASE64_LENGTH : maxLength;
      if (text[index] == ' ') {
        wordStart = index + 1;
        maxLength = MIN_KEY_LENGTH;
      } else if (index + 1 - wordStart >= maxLength) {
        return true;
      }
    }
    return false;
  }
}
