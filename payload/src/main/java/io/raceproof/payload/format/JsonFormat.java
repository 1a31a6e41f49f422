package io.raceproof.payload.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.payload.format.DocumentVisitor.ValueType;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses a sequence of JSON values. It allocates only for strings with escapes. */
final class JsonFormat {
  private static final String ESCAPE_CODES = "\"\\/bfnrt";
  private static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";

  /** The escapes of a surrogate pair. */
  private static final int MAX_ESCAPE_LENGTH = 12;

  /** A shorter open string holds no document, and is more likely a syntax error. */
  private static final int MIN_NESTED_LENGTH = 16;

  private final byte[] text;
  private final int end;
  private final int halfLength;
  private final DocumentVisitor visitor;
  private final Edits edits;
  private int index;
  private boolean mainContainerSeen;
  private boolean openString;

  JsonFormat(byte[] text, int start, int end, DocumentVisitor visitor) {
    this.text = text;
    this.end = end;
    halfLength = (end - start) / 2;
    this.visitor = visitor;
    edits = new Edits(text, start, end);
    index = Format.skipPreamble(text, start, end);
  }

  byte @Nullable [] visitDocument() {
    while (peekToken() >= 0) {
      if (!parseValue(0)) {
        if (endsPrematurely()) {
          visitor.markPrematureEnd(2 * halfLength);
        }
        return edits.buildPartialResult(index, visitor);
      }
    }
    return edits.buildResult();
  }

  private boolean endsPrematurely() {
    String rest = new String(text, index, Math.min(end - index, MAX_ESCAPE_LENGTH), UTF_8);
    return openString
        || "true".startsWith(rest)
        || "false".startsWith(rest)
        || "null".startsWith(rest);
  }

  private int peekToken() {
    return index < end && text[index] > ' ' ? text[index] : skipToToken();
  }

  private int skipToToken() {
    index = Ascii.skipWhitespace(text, index, end);
    return index < end ? text[index] & 0xff : -1;
  }

  private boolean consumeToken(char expected) {
    boolean found = peekToken() == expected;
    index += found ? 1 : 0;
    return found;
  }

  private boolean parseValue(int depth) {
    return switch (peekToken()) {
      case '"' -> parseString(false);
      case '{' -> depth < Format.MAX_DEPTH && parseContainer('}', depth);
      case '[' -> depth < Format.MAX_DEPTH && parseContainer(']', depth);
      case 't' -> parseConstant("true");
      case 'f' -> parseConstant("false");
      case 'n' -> parseConstant("null");
      default -> parseNumber();
    };
  }

  private boolean parseContainer(char terminator, int depth) {
    int start = index;
    index += visitor.skipContainer(text, start, end);
    if (index > start) {
      mainContainerSeen |= index - start > halfLength;
      return true;
    }
    index++;
    boolean named = terminator == '}';
    if (named) {
      visitor.beginFields();
    } else {
      visitor.beginElements();
    }
    if (peekToken() != terminator) {
      do {
        if (skipChildren(named, depth) && !consumeToken(',')) {
          break;
        }
        if ((named && !(peekToken() == '"' && parseString(true) && consumeToken(':')))
            || !parseValue(depth + 1)) {
          return false;
        }
      } while (consumeToken(','));
    }
    if (!consumeToken(terminator)) {
      return false;
    }
    if (index - start > halfLength && !mainContainerSeen) {
      mainContainerSeen = true;
      if (!edits.hasReplacementAfter(start)) {
        visitor.markUnchangedContainer(text, start, index);
      }
    }
    visitor.endContainer();
    return true;
  }

  /** Returns whether the visitor omits at least one child. */
  private boolean skipChildren(boolean named, int depth) {
    int start = index;
    if (depth + DocumentVisitor.MAX_SKIPPED_DEPTH < Format.MAX_DEPTH) {
      index = visitor.skipChildren(text, start, end, named);
    }
    return index > start;
  }

  private boolean parseConstant(String constant) {
    int valueEnd = index + constant.length();
    if (!Ascii.hasPrefix(text, index, end, constant) || !endsValue(valueEnd)) {
      return false;
    }
    visitor.visitValue(ValueType.CONSTANT, text, index, valueEnd);
    index = valueEnd;
    return true;
  }

  private boolean parseNumber() {
    int valueEnd = index;
    while (valueEnd < end && isNumberPart(text[valueEnd])) {
      valueEnd++;
    }
    if (valueEnd == index || !endsValue(valueEnd)) {
      return false;
    }
    edits.replaceRange(
        index, valueEnd, visitor.visitValue(ValueType.NUMBER, text, index, valueEnd));
    index = valueEnd;
    return true;
  }

  private static boolean isNumberPart(byte character) {
    return Ascii.isDigit(character)
        || character == '.'
        || character == '-'
        || character == '+'
        || (character | 0x20) == 'e';
  }

  private boolean endsValue(int valueEnd) {
    int next = Ascii.skipWhitespace(text, valueEnd, end);
    return next == end || text[next] == ',' || text[next] == '}' || text[next] == ']';
  }

  private boolean parseString(boolean name) {
    byte[] bytes = text;
    int start = index + 1;
    int close = start;
    boolean escaped = false;
    for (; ; close += 2) {
      close = PackedBytes.findEither(bytes, close, end, '"', '\\');
      if (close >= end) {
        openString = true;
        if (!name && end - start >= MIN_NESTED_LENGTH) {
          visitOpenString(start);
        }
        return false;
      } else if (bytes[close] == '"') {
        break;
      }
      escaped = true;
    }
    byte[] replacement;
    if (escaped) {
      byte[] decoded = decodeString(start, close);
      if (decoded == null) {
        return false;
      }
      replacement = visitString(name, decoded, 0, decoded.length);
    } else {
      replacement = visitString(name, bytes, start, close);
    }
    if (replacement != null) {
      edits.replaceRange(
          start, close, encodeString(replacement, escaped ? listEscapes(start, close) : Map.of()));
    }
    index = close + 1;
    return true;
  }

  /** Visits a string that the input's end cuts off, possibly inside an escape. */
  private void visitOpenString(int start) {
    for (int close = end; close > Math.max(start, end - MAX_ESCAPE_LENGTH); close--) {
      byte[] decoded = decodeString(start, close);
      if (decoded != null) {
        byte[] replacement = visitString(false, decoded, 0, decoded.length);
        if (replacement != null) {
          edits.replaceRange(start, close, encodeString(replacement, listEscapes(start, close)));
        }
        index = close;
        return;
      }
    }
  }

  private byte @Nullable [] visitString(boolean name, byte[] content, int from, int to) {
    return name
        ? visitor.visitName(content, from, to)
        : visitor.visitValue(ValueType.STRING, content, from, to);
  }

  /** Returns null for an unknown escape or an unpaired surrogate. */
  private byte @Nullable [] decodeString(int start, int close) {
    byte[] decoded = new byte[close - start];
    int length = 0;
    for (int position = start; position < close; ) {
      if (text[position] != '\\') {
        decoded[length++] = text[position++];
      } else if (position + 1 == close) {
        return null;
      } else if (text[position + 1] != 'u') {
        int code = ESCAPE_CODES.indexOf(text[position + 1]);
        if (code < 0) {
          return null;
        }
        decoded[length++] = (byte) ESCAPED_CHARACTERS.charAt(code);
        position += 2;
      } else {
        int codePoint = readCodeUnit(position, close);
        position += 6;
        if (Character.isSurrogate((char) codePoint)) {
          char low = (char) readCodeUnit(position, close);
          position += 6;
          codePoint =
              Character.isSurrogatePair((char) codePoint, low)
                  ? Character.toCodePoint((char) codePoint, low)
                  : -1;
        }
        if (codePoint < 0) {
          return null;
        }
        for (byte unit : Character.toString(codePoint).getBytes(UTF_8)) {
          decoded[length++] = unit;
        }
      }
    }
    return Arrays.copyOf(decoded, length);
  }

  /** Returns the value of the Unicode escape at {@code start}, or -1 if there is none. */
  private int readCodeUnit(int start, int close) {
    int unit = start + 6 <= close && Ascii.hasPrefix(text, start, close, "\\u") ? 0 : -1;
    for (int offset = 2; offset < 6 && unit >= 0; offset++) {
      unit = unit << 4 | Character.digit(text[start + offset], 16);
    }
    return unit;
  }

  /** Returns how the string spells ASCII punctuation, which its producer would spell so again. */
  private Map<Integer, String> listEscapes(int start, int close) {
    Map<Integer, String> escapes = new HashMap<>();
    for (int position = start; position < close; position++) {
      if (text[position] == '\\') {
        int unit = readCodeUnit(position, close);
        if (unit >= 0 && unit < 0x80 && !Ascii.isAlphanumeric(unit)) {
          escapes.put(unit, new String(text, position, 6, UTF_8));
        } else if (text[position + 1] == '/') {
          escapes.put((int) '/', "\\/");
        }
        position++;
      }
    }
    return escapes;
  }

  private static byte[] encodeString(byte[] content, Map<Integer, String> originalEscapes) {
    ByteArrayOutputStream encoded = new ByteArrayOutputStream(content.length);
    int copiedEnd = 0;
    for (int position = 0; position < content.length; position++) {
      byte character = content[position];
      String escape = originalEscapes.get((int) character);
      if (escape == null && (character == '"' || character == '\\' || (character & 0xe0) == 0)) {
        int code = ESCAPED_CHARACTERS.indexOf(character);
        escape =
            code >= 0
                ? "\\" + ESCAPE_CODES.charAt(code)
                : "\\u00" + HexFormat.of().toHexDigits(character);
      }
      if (escape != null) {
        encoded.write(content, copiedEnd, position - copiedEnd);
        encoded.writeBytes(escape.getBytes(UTF_8));
        copiedEnd = position + 1;
      }
    }
    encoded.write(content, copiedEnd, content.length - copiedEnd);
    return encoded.toByteArray();
  }
}
