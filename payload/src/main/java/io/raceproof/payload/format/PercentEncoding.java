package io.raceproof.payload.format;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;

/** The percent-encoding of URLs and forms, on bytes. */
public final class PercentEncoding {
  private PercentEncoding() {}

  /** Whether a percent sign and two hexadecimal digits are at {@code index}. */
  public static boolean isEscape(byte[] text, int index, int end) {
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

  /** Escapes all but RFC 3986's unreserved characters. */
  public static byte[] encodeText(byte[] content, boolean form) {
    StringBuilder encoded = new StringBuilder(content.length);
    for (byte character : content) {
      if (Ascii.isAlphanumeric(character) || "-._~".indexOf(character) >= 0) {
        encoded.append((char) character);
      } else if (form && character == ' ') {
        encoded.append('+');
      } else {
        encoded.append('%').append(HexFormat.of().withUpperCase().toHexDigits(character));
      }
    }
    return encoded.toString().getBytes(StandardCharsets.US_ASCII);
  }
}
