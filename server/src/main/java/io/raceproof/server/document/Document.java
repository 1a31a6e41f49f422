package io.raceproof.server.document;

import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.json.Json;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Content that renders as text, Markdown or HTML. Every string in it is plain text, never markup.
 */
public record Document(String title, List<Block> blocks) {
  /** One part of a document. */
  public sealed interface Block {
    <T> T renderWith(Renderer<T> renderer);
  }

  /** Renders each kind of block in one format. */
  public interface Renderer<T> {
    T renderHeading(String text);

    T renderParagraph(String text);

    T renderCode(String text);

    T renderTable(Table table);

    default T renderLink(Link link) {
      return renderParagraph(link.text() + ": " + link.url());
    }

    default T renderComparison(Comparison comparison) {
      return renderTable(comparison.toMarkedTable());
    }

    default T renderAction(Action action) {
      return renderCode(action.commands());
    }

    default T renderSchedule(Schedule schedule) {
      return renderTable(schedule.table());
    }
  }

  public record Heading(String text) implements Block {
    @Override
    public <T> T renderWith(Renderer<T> renderer) {
      return renderer.renderHeading(text);
    }
  }

  public record Paragraph(String text) implements Block {
    @Override
    public <T> T renderWith(Renderer<T> renderer) {
      return renderer.renderParagraph(text);
    }
  }

  /** {@code url} starts with http or https, and holds no white space or angle bracket. */
  public record Link(String text, String url) implements Block {
    @Override
    public <T> T renderWith(Renderer<T> renderer) {
      return renderer.renderLink(this);
    }
  }

  public record Code(String text) implements Block {
    @Override
    public <T> T renderWith(Renderer<T> renderer) {
      return renderer.renderCode(text);
    }
  }

  /** Commands to paste, which the web UI replaces by a form. */
  public record Action(String commands) implements Block {
    @Override
    public <T> T renderWith(Renderer<T> renderer) {
      return renderer.renderAction(this);
    }
  }

  /** A cell may have several lines. Without {@code headers}, each row is a name and a value. */
  public record Table(List<String> headers, List<List<String>> rows) implements Block {
    /**
     * Builds a table with one row per item. A null cell is empty, and an enum has its JSON name.
     */
    public static <I> Table of(
        List<String> headers, Collection<I> items, Function<I, List<?>> toCells) {
      return new Table(
          headers,
          items.stream()
              .map(item -> toCells.apply(item).stream().map(Table::formatCell).toList())
              .toList());
    }

    private static String formatCell(@Nullable Object value) {
      if (value instanceof Collection<?> values) {
        return values.stream().map(Table::formatCell).collect(Collectors.joining(", "));
      }
      if (value instanceof Instant instant) {
        return instant.truncatedTo(ChronoUnit.SECONDS).toString();
      }
      return value instanceof Enum<?> constant
          ? Json.formatEnum(constant)
          : Objects.toString(value, "");
    }

    @Override
    public <T> T renderWith(Renderer<T> renderer) {
      return renderer.renderTable(this);
    }
  }

  /** A proof's schedule: swim lanes in HTML, and {@code table} elsewhere. */
  public record Schedule(Proof proof, Table table) implements Block {
    @Override
    public <T> T renderWith(Renderer<T> renderer) {
      return renderer.renderSchedule(this);
    }
  }

  /** A table whose rows hold a name, an actual value and then the values that it is compared to. */
  public record Comparison(Table table) implements Block {
    static final int ACTUAL_COLUMN = 1;

    /** Whether the cell is an actual value that differs from any other, or is such another. */
    static boolean isDifferent(List<String> row, int column) {
      return column == ACTUAL_COLUMN
          ? row.stream().skip(ACTUAL_COLUMN).distinct().count() > 1
          : column > ACTUAL_COLUMN && !row.get(column).equals(row.get(ACTUAL_COLUMN));
    }

    Table toMarkedTable() {
      return Table.of(
          table.headers(),
          table.rows(),
          row ->
              IntStream.range(0, row.size())
                  .mapToObj(
                      column ->
                          row.get(column)
                              + (column == ACTUAL_COLUMN && isDifferent(row, column)
                                  ? " [DIFFERS]"
                                  : ""))
                  .toList());
    }

    @Override
    public <T> T renderWith(Renderer<T> renderer) {
      return renderer.renderComparison(this);
    }
  }
}
