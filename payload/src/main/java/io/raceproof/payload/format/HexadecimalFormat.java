package io.raceproof.payload.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.raceproof.payload.format.DocumentVisitor.ValueType;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A document in hexadecimal digits of either letter case. */
public final class HexadecimalFormat {
  private static final int MIN_LENGTH = 24;

  /** The first byte of each format that may be wrapped. */
  private static final String FIRST_BYTES = "{[<\037\254x";

  private HexadecimalFormat() {}

  public static boolean isWrappedDocument(byte[] text, int start, int end) {
    if (end - start < MIN_LENGTH
        || (end - start) % 2 != 0
        || FIRST_BYTES.indexOf(
                Character.digit(text[start], 16) << 4 | Character.digit(text[start + 1], 16))
            < 0) {
      return false;
    }
    byte[] content = tryDecodeText(text, start, end);
    return content != null && Format.isWholeDocument(content);
  }

  /** The range has an even length. Returns null if it has a character that is no digit. */
  static byte @Nullable [] tryDecodeText(byte[] text, int start, int end) {
    for (int index = start; index < end; index++) {
      if (!HexFormat.isHexDigit(text[index])) {
        return null;
      }
    }
    return decodeText(text, start, end);
  }

  static byte @Nullable [] visitDocument(byte[] text, int start, int end, DocumentVisitor visitor) {
    byte[] content = decodeText(text, start, end);
    byte[] replacement = visitor.visitValue(ValueType.STRING, content, 0, content.length);
    return replacement == null ? null : encodeLike(replacement, text, start, end);
  }

  /** Encodes {@code content} in the letter case of {@code text[start, end)}. */
  static byte[] encodeLike(byte[] content, byte[] text, int start, int end) {
    HexFormat format =
        Ascii.findAny(text, start, end, "ABCDEF") < end
            ? HexFormat.of().withUpperCase()
            : HexFormat.of();
    return format.formatHex(content).getBytes(ISO_8859_1);
  }

  private static byte[] decodeText(byte[] text, int start, int end) {
    return HexFormat.of().parseHex(new String(text, start, end - start, ISO_8859_1));
  }
}
