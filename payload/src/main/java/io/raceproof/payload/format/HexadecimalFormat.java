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
    for (int index = start; index < end; index++) {
      if (!HexFormat.isHexDigit(text[index])) {
        return false;
      }
    }
    return Format.isWholeDocument(decodeText(text, start, end));
  }

  static byte @Nullable [] visitDocument(byte[] text, int start, int end, DocumentVisitor visitor) {
    byte[] content = decodeText(text, start, end);
    byte[] replacement = visitor.visitValue(ValueType.STRING, content, 0, content.length);
    HexFormat format =
        Ascii.findAny(text, start, end, "ABCDEF") < end
            ? HexFormat.of().withUpperCase()
            : HexFormat.of();
    return replacement == null ? null : format.formatHex(replacement).getBytes(ISO_8859_1);
  }

  private static byte[] decodeText(byte[] text, int start, int end) {
    return HexFormat.of().parseHex(new String(text, start, end - start, ISO_8859_1));
  }
}
