package io.raceproof.replay.oracle;

import io.raceproof.stores.sql.model.SqlKeys;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Fragments of the one-sentence summaries. */
final class Phrases {
  private static final int MAX_VALUE_LENGTH = 60;

  private Phrases() {}

  static String describeCode(StepAccess access) {
    return access.getSite().service() + " (" + access.getSite().endpoint() + ")";
  }

  /** Describes how {@code cell} ends in {@code actual}, against its values in {@code expected}. */
  static String describeEnding(Cell cell, MaskedRun actual, List<MaskedRun> expected) {
    List<String> expectedValues =
        expected.stream()
            .filter(run -> !run.cells().agreesOn(cell, actual.cells()))
            .map(run -> describeValue(cell, run))
            .distinct()
            .toList();
    String verb = cell.counted() ? " occurs " : " ends ";
    return describeCell(cell)
        + verb
        + describeValue(cell, actual)
        + (expectedValues.isEmpty()
            ? ""
            : " instead of " + String.join(" or ", expectedValues).replaceAll("(^| )as ", "$1"));
  }

  static String describeCell(Cell cell) {
    if (cell.counted() && cell.resource().key().endsWith("=<id>")) {
      return "a new "
          + SqlKeys.getTable(cell.resource().key())
          + " row with "
          + cell.resource().field()
          + " "
          + abbreviateText(cell.path().replaceAll("^\\[|]$", ""));
    }
    return Stream.of(
            cell.resource().key(),
            cell.resource().field(),
            abbreviateText(cell.path().replaceFirst("^\\.", "")))
        .filter(part -> !part.isEmpty())
        .collect(Collectors.joining(" "));
  }

  static String describeCount(long count) {
    return count == 1 ? "once" : count == 2 ? "twice" : count + " times";
  }

  private static String describeValue(Cell cell, MaskedRun run) {
    boolean present = run.cells().contains(cell);
    String value = run.cells().getValue(cell);
    if (cell.counted()) {
      return describeCount(present ? Long.parseLong(value) : 0);
    }
    return !present ? "absent" : value.isEmpty() ? "present" : "as " + abbreviateText(value);
  }

  private static String abbreviateText(String decodedBytes) {
    String text =
        new String(decodedBytes.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8)
            .replaceAll("\\p{Cntrl}", "?");
    return text.length() <= MAX_VALUE_LENGTH
        ? text
        : text.substring(0, MAX_VALUE_LENGTH / 2)
            + "..."
            + text.substring(text.length() - MAX_VALUE_LENGTH / 2);
  }
}
