package io.raceproof.redaction;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.raceproof.payload.format.Ascii;
import io.raceproof.payload.format.Base64Format;
import io.raceproof.payload.format.ByteTable;
import io.raceproof.payload.format.Edits;
import io.raceproof.payload.format.PercentEncoding;
import io.raceproof.payload.token.CardNumbers;
import io.raceproof.payload.token.Shapes;
import io.raceproof.redaction.EntryCredentials.Source;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Redacts text of no known format, such as a key, a URL or a sentence. At the start of each word it
 * tries the entry's known secrets, the shapes, embedded encodings, and a name with its value. Time
 * is linear in the length. An instance is used once.
 */
final class TextRedaction {
  static final int MIN_SHAPE_DIGIT_COUNT = 6;
  private static final int MAX_LOCAL_PART_LENGTH = 64;
  static final int MIN_BASE64_LENGTH = 12;

  private static final int SHAPE_START = 1;
  private static final int COMPONENT_DELIMITER = 2;
  private static final byte[] CLASSES =
      ByteTable.createTable(
          character ->
              (Ascii.isAlphanumeric(character) || "+(%".indexOf(character) >= 0 ? SHAPE_START : 0)
                  | ("/?&=;#,:\"'<> \t\r\n".indexOf(character) >= 0 ? COMPONENT_DELIMITER : 0));

  /** The prefixes by which providers mark their secret keys. */
  private static final String[] KEY_PREFIXES = {
    "sk_live_",
    "sk_test_",
    "rk_live_",
    "whsec_",
    "ghp_",
    "gho_",
    "ghs_",
    "github_pat_",
    "glpat-",
    "xoxb-",
    "xoxp-",
    "AKIA",
    "AIza"
  };

  private static final String KEY_INITIALS =
      Stream.of(KEY_PREFIXES)
          .map(prefix -> prefix.substring(0, 1))
          .distinct()
          .collect(Collectors.joining("", "P", ""));
  private static final String BASIC_PREFIX = "Basic ";
  private static final String BEARER_PREFIX = "Bearer ";

  /** Such an address is no person's, and is a constant that replayed code sends unchanged. */
  private static final Set<String> ROLE_MAILBOXES =
      Set.of(
          "noreply no-reply no_reply donotreply support info billing orders sales notifications alerts"
              .split(" ", -1));

  /** No top-level domain ends like this, so {@code logo@2x.png} is no address. */
  private static final Set<String> IMAGE_EXTENSIONS =
      Set.of(".png", ".jpg", "jpeg", ".gif", ".svg", "webp", "avif");

  private final DocumentRedaction document;
  private final byte[] text;
  private final int start;
  private final int end;
  private final Edits edits;
  private boolean replacingAll;
  private boolean ignoringNames;
  private int replacedEnd;

  // Each lookahead remembers its result, so that it reads no byte twice.
  private int atIndex = -1;
  private int componentEnd;
  private int base64End;
  private int valueEnd;
  private @Nullable BinaryScanner binaryScanner;

  TextRedaction(DocumentRedaction document, byte[] text, int start, int end) {
    this.document = document;
    this.text = text;
    this.start = start;
    this.end = end;
    edits = new Edits(text, start, end);
    replacedEnd = start;
  }

  /** Replaces the whole text. A part with a shape gets the token that it gets anywhere else. */
  byte[] replaceAll() {
    if (Shapes.matchUuid(text, start, end) == end) {
      // No part of it has a shape.
      return document.tokenizer.createToken(text, start, end);
    }
    replacingAll = true;
    byte[] token = replaceRecognized();
    return token == null ? Arrays.copyOfRange(text, start, end) : token;
  }

  /** As {@link #replaceRecognized}, for source code, in which a name precedes an expression. */
  byte @Nullable [] replaceUnnamed() {
    ignoringNames = true;
    return replaceRecognized();
  }

  /** Returns null if nothing is recognized. */
  byte @Nullable [] replaceRecognized() {
    boolean numeric = Shapes.countDigits(text, start, end) >= MIN_SHAPE_DIGIT_COUNT;
    componentEnd = Ascii.findText(text, start, end, "%") == end ? end : start;
    for (int index = start; index < end; ) {
      index =
          (replaceByShape(index, numeric) || replaceByContext(index))
              ? replacedEnd
              : skipRun(index);
    }
    replaceRange(end, end, null);
    return edits.buildResult();
  }

  /** Skips the digits or the letters at {@code index}, up to the next possible known secret. */
  private int skipRun(int index) {
    boolean digits = Ascii.isDigit(text[index]);
    int next = index + 1;
    if (digits || Ascii.isLetter(text[index])) {
      while (next < end
          && (digits ? Ascii.isDigit(text[next]) : Ascii.isLetter(text[next]))
          && document.credentials.matchToken(text, start, next, end) == null) {
        next++;
      }
    }
    return text[index] < ' ' ? skipBinary(next) : next;
  }

  /** Returns the first index from {@code from} on at which a rule may match. */
  private int skipBinary(int from) {
    if (binaryScanner == null) {
      binaryScanner = new BinaryScanner(text, end);
    }
    int limit = findAtSign(from) == end ? end : atIndex - MAX_LOCAL_PART_LENGTH;
    int index = binaryScanner.skipShortRuns(from, limit);
    return document.credentials.getFilter().findCandidate(text, from, index, end);
  }

  /** Returns the index of the next at sign that a domain follows, or {@code end}. */
  private int findAtSign(int from) {
    if (atIndex < from) {
      atIndex = from - 1;
      do {
        atIndex = Ascii.findText(text, atIndex + 1, end, "@");
      } while (atIndex < end && Shapes.matchDomain(text, atIndex + 1, end) < 0);
    }
    return atIndex;
  }

  private boolean replaceByShape(int index, boolean numeric) {
    byte character = text[index];
    boolean wordStart = index == start || !Ascii.isAlphanumeric(text[index - 1]);
    if (index + 2 >= end
        || ((character - ' ') | (text[index + 1] - ' ') | (text[index + 2] - ' ')) < 0) {
      // Binary content is mostly such bytes, with which only an address can start.
      return atIndex - index <= MAX_LOCAL_PART_LENGTH
          && wordStart
          && Shapes.isWordPart(character)
          && replaceEmailAddress(index);
    } else if (!wordStart) {
      return replaceShape(index, CardNumbers.matchCard(text, start, index, end));
    }
    return (CLASSES[character] & SHAPE_START) != 0 && replaceWord(index, numeric);
  }

  private boolean replaceWord(int index, boolean numeric) {
    return replaceJwt(index)
        || replaceEscapedComponent(index)
        || replaceEmailAddress(index)
        || (numeric && replaceNumber(index))
        || replaceBearerToken(index)
        || replaceBasicCredentials(index)
        || replaceProviderKey(index)
        || (!replacingAll
            && (replaceKnownSecret(index) || skipUuid(index) || replaceBase64(index)));
  }

  private boolean replaceByContext(int index) {
    return !replacingAll && (replaceKnownSecret(index) || replaceNamedValue(index));
  }

  private boolean replaceRange(int from, int to, byte @Nullable [] replacement) {
    if (replacingAll && replacedEnd < from) {
      edits.replaceRange(
          replacedEnd, from, document.tokenizer.createToken(text, replacedEnd, from));
    }
    edits.replaceRange(from, to, replacement);
    replacedEnd = to;
    return true;
  }

  private boolean replaceShape(int from, int to) {
    return to > from && replaceRange(from, to, document.tokenizer.createToken(text, from, to));
  }

  /** The entry remembers the value, because a service may store it in a form without the shape. */
  private boolean replaceAndRemember(int from, int to) {
    byte[] token = document.tokenizer.createToken(text, from, to);
    document.credentials.addValue(text, from, to, token, Source.SHAPE);
    return replaceRange(from, to, token);
  }

  private boolean replaceKnownSecret(int index) {
    byte[] token = document.credentials.matchToken(text, start, index, end);
    return token != null && replaceRange(index, index + token.length, token);
  }

  private boolean skipUuid(int index) {
    int uuidEnd = Shapes.matchUuid(text, index, end);
    return uuidEnd > 0 && replaceRange(index, uuidEnd, null);
  }

  private boolean replaceNumber(int index) {
    if (replaceShape(index, CardNumbers.matchCard(text, start, index, end))
        || replaceShape(index, Shapes.matchIban(text, index, end))) {
      return true;
    }
    boolean continuesNumber =
        index - 3 >= start
            && text[index - 1] == '-'
            && Shapes.countDigits(text, index - 3, index) == 2;
    int matchEnd =
        Math.max(
            Shapes.matchInternationalPhone(text, index, end),
            continuesNumber ? -1 : Shapes.matchFormattedNumber(text, index, end));
    return matchEnd > 0 && replaceAndRemember(index, matchEnd);
  }

  private boolean replaceEmailAddress(int index) {
    if (findAtSign(index) == end || atIndex - index > MAX_LOCAL_PART_LENGTH) {
      return false;
    }
    for (int position = index; position < atIndex; position++) {
      // In lock-ann@example.com, a known address shows where the key's prefix ends.
      if (!Shapes.isWordPart(text[position])
          && ("._+-'".indexOf(text[position]) < 0
              || (index == start && isKnownAddress(position + 1)))) {
        return false;
      }
    }
    int domainEnd = Shapes.matchDomain(text, atIndex + 1, end);
    // In a binary format, a byte with its high bit set may be the string's length.
    boolean lengthPrefix = text[index] < 0 && ((text[index] & 0x40) == 0 || text[index + 1] >= 0);
    if (lengthPrefix || IMAGE_EXTENSIONS.contains(new String(text, domainEnd - 4, 4, ISO_8859_1))) {
      return false;
    }
    String localPart =
        new String(text, index, atIndex - index, ISO_8859_1).toLowerCase(Locale.ROOT);
    return ROLE_MAILBOXES.contains(localPart)
        ? replaceRange(index, domainEnd, null)
        : replaceAndRemember(index, domainEnd);
  }

  private boolean isKnownAddress(int index) {
    byte[] token =
        document.isInsideDocument()
            ? null
            : document.credentials.matchToken(text, start, index, end);
    return token != null && index + token.length > atIndex;
  }

  private boolean replaceJwt(int index) {
    int tokenEnd = JsonWebTokens.matchToken(text, index, end);
    return tokenEnd > 0
        && replaceRange(
            index, tokenEnd, JsonWebTokens.redactToken(text, index, tokenEnd, document));
  }

  private boolean replaceBearerToken(int index) {
    if (!Ascii.hasPrefix(text, index, end, BEARER_PREFIX)) {
      return false;
    }
    int from = index + BEARER_PREFIX.length();
    int to = Ascii.skipAlphanumeric(text, from, end, "-._~+/=");
    return to - from >= Sensitivity.MIN_TOKEN_LENGTH
        && replaceRange(index, from, null)
        && replaceRange(from, to, new TextRedaction(document, text, from, to).replaceAll());
  }

  private boolean replaceBasicCredentials(int index) {
    if (replacingAll || !Ascii.hasPrefix(text, index, end, BASIC_PREFIX)) {
      return false;
    }
    int from = index + BASIC_PREFIX.length();
    int to = Ascii.skipAlphanumeric(text, from, end, "+/=");
    byte[] pair = to - from < MIN_BASE64_LENGTH ? null : Base64Format.decodeText(text, from, to);
    if (pair == null
        || Ascii.findText(pair, 0, pair.length, ":") == pair.length
        || !new String(pair, ISO_8859_1).matches("[ -~]++")) {
      return false;
    }
    String encoded = new String(text, from, to - from, ISO_8859_1);
    return replaceRange(
        from, to, CredentialHeaders.replaceBasicPassword(encoded, document).getBytes(ISO_8859_1));
  }

  private boolean replaceProviderKey(int index) {
    if (end - index < Sensitivity.MIN_TOKEN_LENGTH || KEY_INITIALS.indexOf(text[index]) < 0) {
      return false;
    }
    int secretStart = index;
    int secretEnd = index;
    if (Ascii.hasPrefix(text, index, end, "PRIVATE KEY-----")
        && !Ascii.hasPrefix(text, replacedEnd, end, "-----END")) {
      secretStart = Ascii.findText(text, index, end, "-");
      secretEnd = Ascii.findText(text, secretStart, end, "-----END");
    }
    for (String prefix : KEY_PREFIXES) {
      if (text[index] == prefix.charAt(0) && Ascii.hasPrefix(text, index, end, prefix)) {
        secretStart = index + prefix.length();
        secretEnd = Ascii.skipAlphanumeric(text, secretStart, end, "_-");
      }
    }
    return secretEnd - secretStart >= Sensitivity.MIN_TOKEN_LENGTH
        && replaceRange(index, secretStart, null)
        && replaceShape(secretStart, secretEnd);
  }

  static boolean isComponentDelimiter(byte character) {
    return (CLASSES[character & 0xff] & COMPONENT_DELIMITER) != 0;
  }

  /** Redacts a URL component with percent escapes in its decoded form. */
  private boolean replaceEscapedComponent(int index) {
    if (index < componentEnd) {
      return false;
    }
    componentEnd = index;
    while (componentEnd < end && !isComponentDelimiter(text[componentEnd])) {
      componentEnd++;
    }
    if (!PercentEncoding.hasEscape(text, index, componentEnd)) {
      return false;
    }
    return replaceDecoded(
        replacingAll ? Sensitivity.CONFIGURED : Sensitivity.NONE, index, componentEnd);
  }

  private boolean replaceDecoded(Sensitivity sensitivity, int from, int to) {
    boolean query = from > start && text[from - 1] == '=';
    byte[] decoded = PercentEncoding.decodeText(text, from, to, query);
    byte[] redacted = document.redactEmbedded(sensitivity, decoded, 0, decoded.length);
    return redacted != null
        && replaceRange(from, to, PercentEncoding.encodeLike(redacted, text, from, to, query));
  }

  private boolean replaceBase64(int index) {
    if (index < base64End
        || Ascii.skipAlphanumeric(text, index, Math.min(end, index + MIN_BASE64_LENGTH), "+/-_=")
                - index
            < MIN_BASE64_LENGTH
        || !Base64Format.startsReadableContent(text, index)) {
      return false;
    }
    base64End = findBase64End(text, index, end, text[start] == '/');
    byte[] decoded = Base64Format.decodeText(text, index, base64End);
    byte[] redacted =
        decoded == null
            ? null
            : document.redactEmbedded(Sensitivity.NONE, decoded, 0, decoded.length);
    return redacted != null
        && replaceRange(
            index, base64End, Base64Format.encodeLike(redacted, text, index, base64End));
  }

  /** In a {@code path}, a slash ends the segment. */
  static int findBase64End(byte[] text, int start, int end, boolean path) {
    int index = Ascii.skipAlphanumeric(text, start, end, path ? "+-_" : "+/-_");
    while (index < end && text[index] == '=' && (index - start) % 4 != 0) {
      index++;
    }
    // A text that is cut off may end in a character that encodes no whole byte.
    return index == end && (index - start) % 4 == 1 ? index - 1 : index;
  }

  private boolean replaceNamedValue(int separatorIndex) {
    NamedValue value =
        (ignoringNames || separatorIndex < valueEnd)
            ? null
            : NamedValue.findAt(text, replacedEnd, separatorIndex, end, document.names);
    if (value == null) {
      return false;
    }
    valueEnd = value.end();
    if (value.document()) {
      byte[] redacted = document.redactEmbedded(value.sensitivity(), text, value.start(), valueEnd);
      return redacted != null && replaceRange(value.start(), valueEnd, redacted);
    }
    return value.start() < valueEnd && replaceDecoded(value.sensitivity(), value.start(), valueEnd);
  }
}
