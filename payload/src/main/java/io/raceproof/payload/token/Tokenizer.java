package io.raceproof.payload.token;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.raceproof.payload.format.Ascii;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.RedactionKeyIds;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Derives a value's token from the key and the value alone, so that it is the same under every name
 * and in every process. A token has its value's length, and passes the checks that services apply
 * to the value's shape. Thread-safe.
 */
public final class Tokenizer {
  private static final int KEPT_CARD_DIGIT_COUNT = 4;
  private static final int IBAN_HEADER_LENGTH = 4;

  /** The national and the international form of a phone number have these digits in common. */
  private static final int SUBSCRIBER_DIGIT_COUNT = 8;

  private static final int DATE_LENGTH = 10;
  private static final Pattern YEAR_FIRST_DATE =
      Pattern.compile("(?:19|20)\\d\\d([/.]?)(?:0[1-9]|1[0-2])\\1(?:0[1-9]|[12]\\d|3[01])");
  private static final int MONTH_COUNT = 12;
  private static final int MIN_MONTH_LENGTH = 28;

  private final TextPermutation permutation;

  private final @Nullable Consumer<byte[]> listener;

  private final @Nullable Tokenizer parent;

  private volatile int usedKeyId = RedactionKeyIds.NONE;

  public Tokenizer(byte[] key) {
    this(key, null);
  }

  /** {@code listener} receives each original. */
  public Tokenizer(byte[] key, @Nullable Consumer<byte[]> listener) {
    permutation = new TextPermutation(key);
    this.listener = listener;
    parent = null;
  }

  private Tokenizer(Tokenizer parent) {
    permutation = parent.permutation;
    listener = parent.listener;
    this.parent = parent;
  }

  /**
   * Returns a tokenizer with the same key, whose {@link #getUsedKeyId} covers only its own tokens.
   */
  public Tokenizer createChild() {
    return new Tokenizer(this);
  }

  /** Records, also in the parent, that a token was created or taken from a cache. */
  public void markKeyUsed() {
    if (usedKeyId != RedactionKeyIds.NONE) {
      return;
    }
    if (parent == null) {
      usedKeyId = computeKeyId();
    } else {
      parent.markKeyUsed();
      usedKeyId = parent.usedKeyId;
    }
  }

  /** Must not run before the service's {@code main}: the first MAC fixes settings of the JDK. */
  private int computeKeyId() {
    byte[] sample = "redactionkeyidentity".getBytes(ISO_8859_1);
    permutation.permuteRange(sample, 0, sample.length);
    return (int) Hashing.hashText(new String(sample, ISO_8859_1)) | 1;
  }

  /** Returns a hash of a constant's token, or {@link RedactionKeyIds#NONE} before any token. */
  public int getUsedKeyId() {
    return usedKeyId;
  }

  /** Whether a listener must see every original, so that no token may come from a cache. */
  public boolean isObserved() {
    return listener != null;
  }

  /** Tells the listener of a secret that is replaced by something other than its token. */
  public void reportSecret(byte[] text, int start, int end) {
    if (listener != null) {
      listener.accept(Arrays.copyOfRange(text, start, end));
    }
  }

  public byte[] createToken(byte[] text, int start, int end) {
    reportSecret(text, start, end);
    markKeyUsed();
    byte[] token = Arrays.copyOfRange(text, start, end);
    int length = token.length;
    int atIndex = Ascii.findText(token, 0, length, "@");
    if (atIndex > 0
        && atIndex < length
        && Shapes.matchDomain(token, atIndex + 1, length) == length) {
      // Services remove a tag, and select a tenant by the domain.
      int tagIndex = Ascii.findText(token, 0, atIndex, "+");
      permutation.permuteRange(token, 0, tagIndex);
      if (tagIndex < atIndex) {
        permutation.permuteRange(token, tagIndex, atIndex);
      }
    } else if (Shapes.isDate(token, 0, length)) {
      permuteDate(token);
    } else if (Shapes.isYearLastDate(token, 0, length)) {
      permuteYearLastDate(token);
    } else if (length <= DATE_LENGTH
        && YEAR_FIRST_DATE.matcher(new String(token, ISO_8859_1)).matches()) {
      byte[] date = "0000-00-00".getBytes(ISO_8859_1);
      writeDigits(Shapes.removePunctuation(token, 0, length), date);
      permuteDate(date);
      writeDigits(Shapes.removePunctuation(date, 0, date.length), token);
    } else if (length > 0 && CardNumbers.matchCard(token, 0, 0, length) == length) {
      // Its separators may be non-ASCII.
      byte[] digits = new String(token, ISO_8859_1).replaceAll("\\D", "").getBytes(ISO_8859_1);
      permuteSymbols(digits);
      writeDigits(digits, token);
    } else {
      byte[] symbols = Shapes.removePunctuation(token, 0, length);
      permuteSymbols(symbols);
      for (int index = 0, count = 0; index < length; index++) {
        if (Shapes.isWordPart(token[index])) {
          token[index] = symbols[count++];
        }
      }
    }
    return token;
  }

  /**
   * Whether the ASCII {@code text} has at {@code start} the character classes that {@code token}
   * kept.
   */
  public static boolean matchesFormat(String token, String text, int start) {
    for (int index = 0; index < token.length(); index++) {
      char expected = token.charAt(index);
      char actual = text.charAt(start + index);
      int base = TextPermutation.getClassBase((byte) expected, index == 0);
      if (actual != expected
          && (base < 0
              || actual > Byte.MAX_VALUE
              || base != TextPermutation.getClassBase((byte) actual, index == 0))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Whether {@code original}, which has the format of {@code token}, has the digits that it kept.
   */
  public static boolean matchesKeptDigits(String token, String original) {
    return token.length() > Shapes.MAX_PHONE_DIGIT_COUNT
        || !token.chars().allMatch(Ascii::isDigit)
        || token.regionMatches(0, original, 0, token.length() - SUBSCRIBER_DIGIT_COUNT);
  }

  private void permuteSymbols(byte[] symbols) {
    int count = symbols.length;
    if (CardNumbers.isCardNumber(symbols)) {
      permutation.permuteRange(symbols, KEPT_CARD_DIGIT_COUNT, count - 1);
      symbols[count - 1] = '0';
      symbols[count - 1] = (byte) ('0' + (10 - CardNumbers.sumLuhn(symbols, count) % 10) % 10);
    } else if (Shapes.matchIban(symbols, 0, count) == count) {
      permutation.permuteRange(symbols, IBAN_HEADER_LENGTH, count);
      writeTwoDigits(symbols, 2, 0);
      writeTwoDigits(symbols, 2, 98 - Shapes.computeIbanRemainder(symbols, count));
    } else {
      boolean phoneLike =
          count > SUBSCRIBER_DIGIT_COUNT
              && count <= Shapes.MAX_PHONE_DIGIT_COUNT
              && Shapes.countDigits(symbols, 0, count) == count;
      permutation.permuteRange(symbols, phoneLike ? count - SUBSCRIBER_DIGIT_COUNT : 0, count);
    }
  }

  /** Keeps the year, on which age checks depend, and selects a day that every month has. */
  private void permuteDate(byte[] date) {
    int day = Shapes.readTwoDigits(date, 8) - 1;
    byte[] symbols = {(byte) (Shapes.readTwoDigits(date, 5) - 1), (byte) (day % MIN_MONTH_LENGTH)};
    byte[] tweak = {(byte) Shapes.readTwoDigits(date, 2), (byte) (day / MIN_MONTH_LENGTH)};
    permutation.permuteSymbols(symbols, new byte[] {MONTH_COUNT, MIN_MONTH_LENGTH}, tweak, 2);
    writeTwoDigits(date, 5, symbols[0] + 1);
    writeTwoDigits(date, 8, symbols[1] + 1);
  }

  /** Either number may be the month, so one of at most 12 stays in that range. */
  private void permuteYearLastDate(byte[] date) {
    byte[] symbols = new byte[2];
    byte[] radixes = new byte[2];
    for (int index = 0; index < 2; index++) {
      int number = Shapes.readTwoDigits(date, 3 * index);
      radixes[index] = (byte) (number > MONTH_COUNT ? MIN_MONTH_LENGTH - MONTH_COUNT : MONTH_COUNT);
      symbols[index] = (byte) (number % radixes[index]);
    }
    permutation.permuteSymbols(symbols, radixes, Arrays.copyOfRange(date, 8, 10), 2);
    for (int index = 0; index < 2; index++) {
      writeTwoDigits(
          date, 3 * index, symbols[index] + 1 + (radixes[index] == MONTH_COUNT ? 0 : MONTH_COUNT));
    }
  }

  /** Overwrites the digits in {@code text} with {@code digits}, in order. */
  private static void writeDigits(byte[] digits, byte[] text) {
    for (int index = 0, count = 0; index < text.length; index++) {
      if (Ascii.isDigit(text[index])) {
        text[index] = digits[count++];
      }
    }
  }

  private static void writeTwoDigits(byte[] text, int index, int value) {
    text[index] = (byte) ('0' + value / 10);
    text[index + 1] = (byte) ('0' + value % 10);
  }
}
