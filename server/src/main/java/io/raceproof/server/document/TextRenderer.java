package io.raceproof.server.document;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Renders for a terminal. Control characters are escaped, so recorded data cannot drive the
 * terminal.
 */
public final class TextRenderer implements Document.Renderer<String> {
  private static final int LINE_WIDTH = 130;
  private static final int MIN_COLUMN_WIDTH = 24;
  private static final String COLUMN_GAP = "  ";
  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\u202a-\\u202e\\u2066-\\u2069&&[^\n]]");

  public static String renderDocument(Document document) {
    TextRenderer renderer = new TextRenderer();
    return Stream.concat(
            Stream.of(renderer.renderParagraph(document.title())),
            document.blocks().stream().map(block -> block.renderWith(renderer)))
        .filter(text -> !text.isEmpty())
        .collect(Collectors.joining("\n\n", "", "\n"));
  }

  public static String escapeControls(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(match -> "\\\\u" + HexFormat.of().toHexDigits(match.group().charAt(0)));
  }

  @Override
  public String renderHeading(String text) {
    return "== " + escapeControls(text);
  }

  @Override
  public String renderParagraph(String text) {
    return escapeControls(text);
  }

  @Override
  public String renderCode(String text) {
    return escapeControls(text).indent(4).stripTrailing();
  }

  @Override
  public String renderTable(Document.Table table) {
    int[] widths =
        computeWidths(Stream.concat(Stream.of(table.headers()), table.rows().stream()).toList());
    StringBuilder text = new StringBuilder();
    if (!table.headers().isEmpty()) {
      appendRow(text, table.headers(), widths);
      appendRow(text, Arrays.stream(widths).mapToObj("-"::repeat).toList(), widths);
    }
    table.rows().forEach(row -> appendRow(text, row, widths));
    return text.toString().stripTrailing();
  }

  /** Narrows the widest columns until the table fits a line or they reach the minimum width. */
  private static int[] computeWidths(List<List<String>> rows) {
    int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
    for (List<String> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        widths[column] =
            Math.max(
                widths[column],
                escapeControls(row.get(column)).lines().mapToInt(String::length).max().orElse(0));
      }
    }
    for (int limit = LINE_WIDTH;
        limit >= MIN_COLUMN_WIDTH
            && Arrays.stream(widths).sum() + COLUMN_GAP.length() * widths.length > LINE_WIDTH;
        limit--) {
      for (int column = 0; column < widths.length; column++) {
        widths[column] = Math.min(widths[column], limit);
      }
    }
    return widths;
  }

  private static void appendRow(StringBuilder text, List<String> row, int[] widths) {
    List<List<String>> cells =
        IntStream.range(0, row.size())
            .mapToObj(column -> wrapText(row.get(column), widths[column]))
            .toList();
    int lineCount = cells.stream().mapToInt(List::size).max().orElse(0);
    for (int lineIndex = 0; lineIndex < lineCount; lineIndex++) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < cells.size(); column++) {
        String part = lineIndex < cells.get(column).size() ? cells.get(column).get(lineIndex) : "";
        line.append(part).append(" ".repeat(widths[column] - part.length())).append(COLUMN_GAP);
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
  }

  private static List<String> wrapText(String text, int width) {
    List<String> lines = new ArrayList<>();
    for (String line : escapeControls(text).lines().toList()) {
      int start = 0;
      while (line.length() - start > width) {
        int spaceOffset = line.substring(start, start + width + 1).lastIndexOf(' ');
        int end = start + (spaceOffset > 0 ? spaceOffset : width);
        if (Character.isLowSurrogate(line.charAt(end))) {
          end--;
        }
        lines.add(line.substring(start, end));
        start = spaceOffset > 0 ? end + 1 : end;
      }
      lines.add(line.substring(start));
    }
    return lines;
  }
}
