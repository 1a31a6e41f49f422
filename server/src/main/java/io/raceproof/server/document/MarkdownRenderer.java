package io.raceproof.server.document;

import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Renders GitHub-flavored Markdown in which recorded data cannot form markup. */
public final class MarkdownRenderer implements Document.Renderer<String> {
  private static final Pattern MARKUP_CHARACTER = Pattern.compile("[\\\\`*_\\[\\]|#~$@!]|:(?=//)");

  public static String renderDocument(Document document) {
    MarkdownRenderer renderer = new MarkdownRenderer();
    return document.blocks().stream()
        .map(block -> block.renderWith(renderer))
        .collect(Collectors.joining("\n\n", "# " + escapeText(document.title()) + "\n\n", "\n"));
  }

  @Override
  public String renderHeading(String text) {
    return "## " + escapeText(text);
  }

  @Override
  public String renderParagraph(String text) {
    return escapeText(text);
  }

  @Override
  public String renderLink(Document.Link link) {
    return "[" + escapeText(link.text()) + "](<" + link.url() + ">)";
  }

  /** An indented block has no fence that its content could close. */
  @Override
  public String renderCode(String text) {
    return new TextRenderer().renderCode(text);
  }

  @Override
  public String renderTable(Document.Table table) {
    List<String> headers = table.headers().isEmpty() ? List.of("", "") : table.headers();
    return Stream.concat(
            Stream.of(headers, Collections.nCopies(headers.size(), "---")), table.rows().stream())
        .map(
            row ->
                row.stream()
                    .map(MarkdownRenderer::escapeText)
                    .collect(Collectors.joining(" | ", "| ", " |")))
        .collect(Collectors.joining("\n"));
  }

  private static String escapeText(String text) {
    return MARKUP_CHARACTER
        .matcher(TextRenderer.escapeControls(text))
        .replaceAll("\\\\$0")
        .replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("\n", "<br>");
  }
}
