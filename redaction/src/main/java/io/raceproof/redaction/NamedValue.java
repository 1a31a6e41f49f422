package io.raceproof.redaction;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.raceproof.payload.format.Ascii;
import io.raceproof.payload.format.EmbeddedDocuments;
import io.raceproof.payload.format.PackedBytes;
import io.raceproof.payload.token.CardNumbers;
import io.raceproof.payload.token.Shapes;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The range of a value that follows a sensitive name in plain text: {@code pin=1234}, {@code "pin":
 * "1234"}, {@code "pin"=>"1234"}, {@code <pin>1234}, the next segment of a key or path, or a URL's
 * password.
 *
 * @param document whether the value is a JSON document, which is not percent-encoded
 */
record NamedValue(Sensitivity sensitivity, int start, int end, boolean document) {
  private static final int MAX_PADDING_LENGTH = 4;
  private static final int MAX_URL_PART_LENGTH = 2048;

  /** Follows the label "Detail" in PostgreSQL's error for a violated constraint. */
  private static final String FAILING_ROW_PREFIX = " Failing row contains (";

  private static final int MAX_WEBHOOK_PREFIX_LENGTH = 160;
  private static final Pattern WEBHOOK_PREFIX =
      Pattern.compile("(?i:hook)[\\w./:@-]*+$|/services/T\\w++/B\\w++$");

  NamedValue(Sensitivity sensitivity, int start, int end) {
    this(sensitivity, start, end, false);
  }

  static boolean isSeparator(int character) {
    return character == '=' || character == ':' || character == '/' || character == '>';
  }

  /** Returns the value that the separator at {@code index} of {@code text[start, end)} precedes. */
  static @Nullable NamedValue findAt(
      byte[] text, int start, int index, int end, NameClassifier names) {
    byte separator = text[index];
    if (!isSeparator(separator) || index + 1 == end) {
      return null;
    }
    if (separator == ':' && Ascii.hasPrefix(text, index + 1, end, FAILING_ROW_PREFIX)) {
      return findFailingRow(text, index + 1 + FAILING_ROW_PREFIX.length(), end);
    }
    int nameEnd = index;
    while (nameEnd > Math.max(start, index - MAX_PADDING_LENGTH) && isPadding(text[nameEnd - 1])) {
      nameEnd--;
    }
    boolean taggedName = separator == ':' && index > start && text[index - 1] == '}';
    if (taggedName) {
      // The name is a Redis Cluster hash tag.
      nameEnd--;
    }
    int nameStart = findNameStart(text, start, nameEnd);
    if (taggedName && (nameStart == start || "{:".indexOf(text[nameStart - 1]) < 0)) {
      return null;
    }
    if (separator == ':'
        && nameStart - 3 >= start
        && Ascii.hasPrefix(text, nameStart - 3, end, "://")) {
      int passwordEnd = Ascii.findAny(text, index, end, "@/ \"");
      if (passwordEnd < end && text[passwordEnd] == '@') {
        return new NamedValue(Sensitivity.SECRET, index + 1, passwordEnd);
      }
    }
    // An hstore separates a key from its value by an arrow.
    int lastIndex = separator == '=' && text[index + 1] == '>' ? index + 1 : index;
    int valueStart = lastIndex + 1;
    while (valueStart < Math.min(end, lastIndex + MAX_PADDING_LENGTH)
        && isPadding(text[valueStart])
        && !isQuote(text[valueStart - 1])) {
      valueStart++;
    }
    boolean segment =
        separator == '/'
            || (separator == ':' && (nameEnd == index || taggedName) && valueStart == index + 1);
    if (segment && separator == ':' && text[valueStart] == ':') {
      // Spring's caches separate a key from the cache's name by two colons.
      valueStart++;
    }
    if (separator == '/' && isWebhookSecret(text, start, index, end)) {
      return findSegment(Sensitivity.LINK, text, index + 1, end);
    }
    // The letters of an id can spell a name by chance.
    if (nameStart == nameEnd || (segment && Shapes.countDigits(text, nameStart, nameEnd) > 1)) {
      return null;
    }
    Sensitivity sensitivity =
        isAuthorizationCode(text, start, nameStart, end)
            ? Sensitivity.LINK
            : names.classifyName(text, nameStart, nameEnd).sensitivity;
    if (sensitivity.compareTo(Sensitivity.LINK) < 0 || valueStart == end) {
      return null;
    }
    if (segment && separator == ':' && isHashTag(text, valueStart, end)) {
      return findSegment(sensitivity, text, valueStart + 1, end);
    } else if (valueStart == index + 2
        && lastIndex > index
        && Ascii.hasPrefix(text, valueStart, end, "NULL")) {
      return null;
    }
    int documentEnd = EmbeddedDocuments.findJsonEnd(text, valueStart, end);
    if (documentEnd > valueStart && (separator == '=' || separator == ':')) {
      return new NamedValue(sensitivity, valueStart, documentEnd, true);
    } else if (segment) {
      return findSegment(sensitivity, text, valueStart, end);
    }
    int valueEnd = findValueEnd(text, valueStart, end);
    if (sensitivity == Sensitivity.SESSION && nameStart > start && text[nameStart - 1] == ';') {
      // A query may follow a path parameter such as jsessionid.
      valueEnd = Ascii.findText(text, valueStart, valueEnd, "?");
    }
    // A bare word after a space is prose or code, as in GraphQL's "$password: String!".
    boolean prose =
        text[valueStart - 1] == ' ' && Shapes.countDigits(text, valueStart, valueEnd) == 0;
    return prose ? null : new NamedValue(sensitivity, valueStart, valueEnd);
  }

  /** Whether a segment in braces, and no JSON object, is at {@code start}. */
  private static boolean isHashTag(byte[] text, int start, int end) {
    int tagEnd = text[start] == '{' ? Ascii.skipAlphanumeric(text, start + 1, end, "_-%+") : end;
    return tagEnd < end && text[tagEnd] == '}';
  }

  /**
   * The row has every column, and names none. Its values are not quoted, so any may hold a
   * parenthesis.
   */
  private static NamedValue findFailingRow(byte[] text, int start, int end) {
    int rowEnd = end - 1;
    while (rowEnd >= start && text[rowEnd] != ')') {
      rowEnd--;
    }
    return new NamedValue(Sensitivity.SECRET, start, rowEnd < start ? end : rowEnd);
  }

  /** Returns the start of the name with which {@code text[start, nameEnd)} ends. */
  static int findNameStart(byte[] text, int start, int nameEnd) {
    int nameStart = nameEnd;
    while (nameStart > Math.max(start, nameEnd - NameClassifier.MAX_NAME_LENGTH)
        && (Ascii.isAlphanumeric(text[nameStart - 1])
            || "_-.[]%".indexOf(text[nameStart - 1]) >= 0)) {
      nameStart--;
    }
    return nameStart;
  }

  /** A webhook's address is its credential, and ids may precede the secret segment. */
  private static boolean isWebhookSecret(byte[] text, int start, int slashIndex, int end) {
    int limit = slashIndex + 1 + Sensitivity.MIN_TOKEN_LENGTH;
    int from = Math.max(start, slashIndex - MAX_WEBHOOK_PREFIX_LENGTH);
    return limit <= end
        && Ascii.skipAlphanumeric(text, slashIndex + 1, limit, "_-") == limit
        && mayNameWebhook(text, from, slashIndex)
        && WEBHOOK_PREFIX.matcher(new String(text, from, slashIndex - from, ISO_8859_1)).find();
  }

  /** Spares most URLs the pattern, which every segment with a long id would otherwise run. */
  private static boolean mayNameWebhook(byte[] text, int start, int end) {
    for (int index = PackedBytes.findEither(text, start + 3, end, 'k', 'K');
        index < end;
        index = PackedBytes.findEither(text, index + 1, end, 'k', 'K')) {
      if ((text[index - 1] | 0x20) == 'o' && (text[index - 2] | 0x20) == 'o') {
        return true;
      }
    }
    return Ascii.findText(text, start, end, "T") < end;
  }

  /** An OAuth redirect has the parameters {@code code} and {@code state}. A coupon has no state. */
  private static boolean isAuthorizationCode(byte[] text, int start, int nameStart, int end) {
    int limit = Math.min(end, nameStart + MAX_URL_PART_LENGTH);
    return Ascii.hasPrefix(text, nameStart, end, "code=")
        && Ascii.findText(text, Math.max(start, nameStart - MAX_URL_PART_LENGTH), limit, "state=")
            < limit;
  }

  /**
   * The segment after {@code otp:} or {@code /password/} is usually its owner's id, so only a
   * random string or a long number counts.
   */
  private static @Nullable NamedValue findSegment(
      Sensitivity name, byte[] text, int start, int end) {
    int segmentEnd = Ascii.skipAlphanumeric(text, start, end, "_-%+");
    if (segmentEnd - start < EntryCredentials.MIN_UNIQUE_LENGTH
        || (segmentEnd < end && (text[segmentEnd] == '@' || text[segmentEnd] == '.'))) {
      return null;
    }
    boolean number = name == Sensitivity.IDENTIFIER || name == Sensitivity.CARD;
    return new NamedValue(number ? name : Sensitivity.LINK, start, segmentEnd);
  }

  private static int findValueEnd(byte[] text, int start, int end) {
    byte opening = text[start - 1];
    if (!isQuote(opening)) {
      // A number with a shape may have spaces.
      int shapeEnd =
          Math.max(
              Math.max(
                  Shapes.matchInternationalPhone(text, start, end),
                  Shapes.matchIban(text, start, end)),
              Math.max(
                  Shapes.matchFormattedNumber(text, start, end),
                  CardNumbers.matchCard(text, start, start, end)));
      return Ascii.findAny(
          text,
          Math.max(start, shapeEnd),
          end,
          opening == '>' && text[start - 2] != '=' ? "<" : "&;,\"}< \t\r\n");
    }
    boolean escapedQuote = text[start - 2] == '\\';
    int index = start;
    while (index < end && text[index] != opening && !(escapedQuote && text[index] == '\\')) {
      index += text[index] == '\\' ? 2 : 1;
    }
    return Math.min(index, end);
  }

  private static boolean isPadding(byte character) {
    return character == ' ' || character == '\\' || isQuote(character);
  }

  private static boolean isQuote(byte character) {
    return character == '"' || character == '\'';
  }
}
