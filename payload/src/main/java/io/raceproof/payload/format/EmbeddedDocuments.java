package io.raceproof.payload.format;

import java.util.ArrayList;
import java.util.List;

/** Finds the documents that start a line of plain text. */
public final class EmbeddedDocuments {
  private static final String EVENT_PREFIX = "data:";

  private EmbeddedDocuments() {}

  /** The part {@code [start, end)} of a text. */
  public record Range(int start, int end) {}

  /**
   * Lists a multipart body after its preamble, or else the JSON of server-sent events and of JSON
   * lines. None starts at {@code start}.
   */
  public static List<Range> listRanges(byte[] text, int start, int end) {
    if (Ascii.findText(text, start, end, "\n") == end
        && !Ascii.hasPrefix(text, start, end, EVENT_PREFIX)) {
      return List.of();
    }
    int boundary = MultipartFormat.findFirstBoundary(text, start, end);
    if (boundary < end) {
      return List.of(new Range(boundary, end));
    }
    List<Range> ranges = new ArrayList<>();
    for (int lineStart = start; lineStart < end; ) {
      int lineEnd = Ascii.findText(text, lineStart, end, "\n");
      int first =
          Ascii.hasPrefix(text, lineStart, lineEnd, EVENT_PREFIX)
              ? Ascii.skipWhitespace(text, lineStart + EVENT_PREFIX.length(), lineEnd)
              : lineStart;
      if (first > start
          && (Ascii.hasPrefix(text, first, lineEnd, "{\"")
              || Ascii.hasPrefix(text, first, lineEnd, "[{\""))) {
        ranges.add(new Range(first, lineEnd));
      }
      lineStart = lineEnd + 1;
    }
    return ranges;
  }
}
