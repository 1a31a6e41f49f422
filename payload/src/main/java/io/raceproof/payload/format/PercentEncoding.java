package io.raceproof.payload.format;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;

/** The percent-encoding of URLs and forms, on bytes. */
public final class PercentEncoding {
  private PercentEncoding() {}

  /** Whether a percent sign and two hexadecimal digits are at {@code index}. */
  private static boolean isEscape(byte[] text, int index, int end) {
    return text[index] == '%'
        && index + 2 < end
        && HexFormat.isHexDigit(text[index + 1])
        && HexFormat.isHexDigit(text[index + 2]);
  }

  /** Keeps a percent sign that starts no escape. In a {@code form}, a plus sign is a space. */
  public static byte[] decodeText(byte[] text, int start, int end, boolean form) {
    byte[] decoded = new byte[end - start];
    int length = 0;
    for (int index = start; index < end; index++) {
      int character = form && text[index] == '+' ? ' ' : text[index];
      if (isEscape(text, index, end)) {
        character =
            HexFormat.fromHexDigit(text[index + 1]) << 4 | HexFormat.fromHexDigit(text[index + 2]);
        index += 2;
      }
      decoded[length++] = (byte) character;
    }
    return length == decoded.length ? decoded : Arrays.copyOf(decoded, length);
  }

  public static boolean hasEscape(byte[] text, int start, int end) {
    return findEscape(text, start, end) < end;
  }

  /** Returns the index of the first escape in the range, or {@code end}. */
  public static int findEscape(byte[] text, int start, int end) {
    int index = start - 1;
    do {
      index = Ascii.findText(text, index + 1, end, "%");
    } while (index < end && !isEscape(text, index, end));
    return index;
  }

  /** Encodes {@code content}, keeping the spelling of each byte that {@code original} shares. */
  public static byte[] encodeLike(
      byte[] content, byte[] original, int start, int end, boolean form) {
    byte[] decoded = decodeText(original, start, end, form);
    if (decoded.length != content.length) {
      return encodeText(content, form);
    }
    ByteArrayOutputStream encoded = new ByteArrayOutputStream(end - start);
    for (int index = start, position = 0; index < end; position++) {
      int width = isEscape(original, index, end) ? 3 : 1;
      if (content[position] == decoded[position]) {
        encoded.write(original, index, width);
      } else if (width == 1 && isUnreserved(content[position])) {
        encoded.write(content[position]);
      } else {
        encoded.writeBytes(formatEscape(content[position]).getBytes(StandardCharsets.US_ASCII));
      }
      index += width;
    }
    return encoded.toByteArray();
  }

  /** Escapes all but RFC 3986's unreserved characters. */
  private static byte[] encodeText(byte[] content, boolean form) {
    StringBuilder encoded = new StringBuilder(content.length);
    for (byte character : content) {
      if (isUnreserved(character)) {
        encoded.append((char) character);
      } else if (form && character == ' ') {
        encoded.append('+');
      } else {
        encoded.append(formatEscape(character));
      }
    }
    return encoded.toString().getBytes(StandardCharsets.US_ASCII);
  }

  private static String formatEscape(byte character) {
    return "%" + HexFormat.of().withUpperCase().toHexDigits(character);
  }

  private static boolean isUnreserved(byte character) {
    return Ascii.isAlphanumeric(character) || "-._~".indexOf(character) >= 0;
  }
}
