package io.raceproof.payload.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.raceproof.payload.format.DocumentVisitor.ValueType;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses a multipart body, whose first line is its boundary. Each part gives two fields: {@code
 * #headers}, and its content under its name. The boundary is not data.
 */
final class MultipartFormat {
  /** Two dashes and RFC 2046's longest boundary. */
  private static final int MAX_DELIMITER_LENGTH = 72;

  private static final String PART_HEADER_PREFIX = "content-";
  private static final byte[] HEADERS_NAME = "#headers".getBytes(ISO_8859_1);
  private static final Pattern NAME = Pattern.compile("(?i)[; ]name=\"?([^\";\r\n]*)");

  private MultipartFormat() {}

  static boolean isMultipart(byte[] text, int start, int end) {
    int limit = Math.min(end, start + MAX_DELIMITER_LENGTH + 2);
    int lineEnd = Ascii.findText(text, start, limit, "\n");
    return Ascii.hasPrefix(text, start, end, "--")
        && lineEnd < limit
        && Ascii.hasPrefix(text, Ascii.findAny(text, lineEnd + 1, end, ":\n"), end, ":");
  }

  /** Returns the index of the boundary that ends a preamble, or {@code end}. */
  static int findFirstBoundary(byte[] text, int start, int end) {
    int boundary = Math.min(end, Ascii.findText(text, start, end, "\n--") + 1);
    int headerStart = Math.min(end, Ascii.findText(text, boundary, end, "\n") + 1);
    String header =
        new String(
            text,
            headerStart,
            Math.min(end - headerStart, PART_HEADER_PREFIX.length()),
            ISO_8859_1);
    return header.equalsIgnoreCase(PART_HEADER_PREFIX) && isMultipart(text, boundary, end)
        ? boundary
        : end;
  }

  static byte @Nullable [] visitDocument(byte[] text, int start, int end, DocumentVisitor visitor) {
    Edits edits = new Edits(text, start, end);
    int first = Format.skipPreamble(text, start, end);
    int index = Ascii.findAny(text, first, end, "\r\n");
    String newline = Ascii.hasPrefix(text, index, end, "\r") ? "\r\n" : "\n";
    String delimiter = newline + new String(text, first, index - first, ISO_8859_1);
    visitor.beginFields();
    while (!Ascii.hasPrefix(text, index, end, "--")) {
      int headersEnd = Ascii.findText(text, index, end, newline + newline);
      if (headersEnd == end) {
        return edits.buildPartialResult(index, visitor);
      }
      visitor.visitName(HEADERS_NAME, 0, HEADERS_NAME.length);
      edits.replaceRange(
          index, headersEnd, visitor.visitValue(ValueType.STRING, text, index, headersEnd));
      Matcher matcher = NAME.matcher(new String(text, index, headersEnd - index, ISO_8859_1));
      byte[] name = (matcher.find() ? matcher.group(1) : "").getBytes(ISO_8859_1);
      visitor.visitName(name, 0, name.length);
      int contentStart = headersEnd + 2 * newline.length();
      int contentEnd = Ascii.findText(text, contentStart, end, delimiter);
      edits.replaceRange(
          contentStart,
          contentEnd,
          visitor.visitValue(ValueType.STRING, text, contentStart, contentEnd));
      index = Math.min(end, contentEnd + delimiter.length());
    }
    visitor.endContainer();
    return Ascii.skipWhitespace(text, index + 2, end) == end
        ? edits.buildResult()
        : edits.buildPartialResult(index + 2, visitor);
  }
}
