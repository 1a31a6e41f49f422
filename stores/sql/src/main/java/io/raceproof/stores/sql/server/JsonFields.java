package io.raceproof.stores.sql.server;

import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.stores.sql.model.StatementModel;
import io.raceproof.stores.sql.model.StatementModel.Output;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The scalar fields that recorded queries extracted from one JSON cell. Not thread-safe. */
final class JsonFields {
  private static final Pattern FIELD_NAME = Pattern.compile("[\\p{L}_][\\p{L}\\w-]*");
  private static final String UNESCAPED_TEXT = "[^\"\\\\\\p{Cntrl}]*";
  private static final Pattern JSON_SCALAR =
      Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?|true|false|\"" + UNESCAPED_TEXT + "\"");
  private static final Pattern PLAIN_TEXT = Pattern.compile("(?![\\[{])" + UNESCAPED_TEXT);

  /** An absent field has {@link SqlValue#NULL}. */
  private final Map<List<String>, SqlValue> valuesByPath = new HashMap<>();

  void addField(BoundStatement query, Output output, SqlValue value) {
    addField(resolvePath(query, output), value);
  }

  /** Ignores an array index, a container and a text that needs escapes. */
  void addField(List<String> path, SqlValue value) {
    if (value.isKnown()
        && path.stream().allMatch(FIELD_NAME.asMatchPredicate())
        && (JSON_SCALAR.matcher(value.text()).matches()
            || PLAIN_TEXT.matcher(value.text()).matches())) {
      valuesByPath.putIfAbsent(path, value);
    }
  }

  /** Whether {@code statement} depends on no other part of {@code column}. */
  boolean coversUses(BoundStatement statement, String column) {
    StatementModel model = statement.getModel();
    if (model.kind() == StatementModel.Kind.INSERT && model.scans().size() == 1) {
      return true;
    }
    String template = statement.execution().statement().template();
    String reference = "[\"`]?\\b" + Pattern.quote(column) + "\\b[\"`]?";
    long extractionCount =
        model.outputs().stream()
            .filter(output -> output.form() == Output.Form.JSON_FIELD)
            .filter(output -> output.columns().get(0).name().equals(column))
            .filter(output -> valuesByPath.containsKey(resolvePath(statement, output)))
            .count();
    long updateCount =
        countMatches(template, reference + " ?= ?jsonb?_set ?\\( ?(\\w+\\.)?" + reference + " ?,");
    return countMatches(template, reference) == extractionCount + 2 * updateCount;
  }

  /** Statements with one template may extract different fields. */
  static boolean haveSamePaths(BoundStatement first, BoundStatement second) {
    return first.getModel().outputs().stream()
        .allMatch(output -> resolvePath(first, output).equals(resolvePath(second, output)));
  }

  private static long countMatches(String template, String regex) {
    return Pattern.compile(regex, Pattern.CASE_INSENSITIVE).matcher(template).results().count();
  }

  SqlValue toDocument() {
    return SqlValue.ofText(formatObject(List.of()));
  }

  private String formatObject(List<String> prefix) {
    Map<String, String> members = new TreeMap<>();
    int depth = prefix.size();
    valuesByPath.forEach(
        (path, value) -> {
          if (path.size() > depth
              && path.subList(0, depth).equals(prefix)
              && (!value.isNull() || hasUnreadParent(path, depth))) {
            members.computeIfAbsent(
                path.get(depth),
                unused ->
                    path.size() == depth + 1
                        ? formatScalar(value.text())
                        : formatObject(path.subList(0, depth + 1)));
          }
        });
    return members.entrySet().stream()
        .map(member -> "\"" + member.getKey() + "\": " + member.getValue())
        .collect(Collectors.joining(", ", "{", "}"));
  }

  /** An absent field gets its parents, because setting it has no effect without them. */
  private boolean hasUnreadParent(List<String> path, int depth) {
    return !valuesByPath.containsKey(path.subList(0, depth + 1));
  }

  private static String formatScalar(String text) {
    return JSON_SCALAR.matcher(text).matches() ? text : "\"" + text + "\"";
  }

  /** Each operand is a name, or a path such as {@code $.a.b} or <code>{a,b}</code>. */
  private static List<String> resolvePath(BoundStatement query, Output output) {
    return output.path().stream()
        .map(operand -> operand.getValue(query.execution().statement()).text())
        .flatMap(
            part -> {
              if (part.startsWith("$.")) {
                return Stream.of(part.substring(2).split("\\.", -1));
              }
              return part.startsWith("{") && part.endsWith("}")
                  ? Stream.of(part.substring(1, part.length() - 1).split(", ?", -1))
                  : Stream.of(part);
            })
        .toList();
  }
}
