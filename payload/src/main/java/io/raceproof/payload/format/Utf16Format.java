package io.raceproof.payload.format;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.payload.format.DocumentVisitor.ValueType;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/** JSON or XML in UTF-16 of either byte order, with or without a byte-order mark. */
final class Utf16Format {
  private static final int PREFIX_LENGTH = 8;

  private Utf16Format() {}

  static boolean isWrappedDocument(byte[] text, int start, int end) {
    if (end - start < PREFIX_LENGTH) {
      return false;
    }
    int high = start + (text[start + 2] == 0 ? 0 : 1);
    if ((text[high + 2] | text[high + 4] | text[high + 6]) != 0) {
      return false;
    }
    String decoded = new String(text, start, end - start, getCharset(text, start));
    return "\uFEFF{[<".indexOf(decoded.charAt(0)) >= 0
        && decoded.indexOf(0) < 0
        && decoded.indexOf(0xfffd) < 0;
  }

  static byte @Nullable [] visitDocument(byte[] text, int start, int end, DocumentVisitor visitor) {
    Charset charset = getCharset(text, start);
    byte[] content = new String(text, start, end - start, charset).getBytes(UTF_8);
    byte[] replacement = visitor.visitValue(ValueType.STRING, content, 0, content.length);
    return replacement == null ? null : new String(replacement, UTF_8).getBytes(charset);
  }

  /** The second character is ASCII, so its zero byte gives the byte order. */
  private static Charset getCharset(byte[] text, int start) {
    return text[start + 2] == 0 ? UTF_16BE : UTF_16LE;
  }
}
