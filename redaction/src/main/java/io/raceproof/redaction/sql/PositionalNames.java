package io.raceproof.redaction.sql;

import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names the values that a statement identifies by position: inserted cells and a routine's
 * arguments. It reads the template's text in linear time, and so also covers statements that have
 * no model.
 */
final class PositionalNames {
  /** Stands for the name of a value in a table or routine that the catalog has not described. */
  static final String UNKNOWN_NAME = "?";

  private static final String OWNER =
      "(?:[\"`]?(?<schema>[\\w$-]++)[\"`]?\\.)?[\"`]?(?<owner>[\\p{L}\\w$-]++)[\"`]?";
  private static final Pattern INSERT_HEAD =
      Pattern.compile(
          "(?i)\\b(?:insert|replace)(?: (?:low_priority|high_priority|delayed|ignore|into)\\b){0,3}+(?: "
              + OWNER
              + ")?(?: as \\w++)? ?(?:\\((?<columns>[^()]*+)\\) ?)?(?:overriding \\w++ value )?(?:values?|\\(? ?(?<query>select))\\b");
  private static final Pattern ROUTINE_HEAD =
      Pattern.compile(
          "(?i)(?<call>\\b(?:call|select|from) )?(?<![\\p{L}\\w$-])" + OWNER + "(?= ?\\()");
  private static final Pattern VALUES_HEAD =
      Pattern.compile("(?i)\\((?:(?<columns>[^()]*+)\\) as \\()? ?values\\b");
  private static final Pattern ALIAS =
      Pattern.compile("(?i)\\) ?(?:as )?\\w++ ?\\((?<columns>[^()]*+)\\)");

  private final String template;
  private final String[] slotNames;
  private int offset;
  private int slotIndex;

  private PositionalNames(String template, String[] slotNames) {
    this.template = template;
    this.slotNames = slotNames;
  }

  /**
   * Fills the elements of {@code slotNames} that are empty.
   *
   * @param catalog returns the names of a schema, or of the default one for an empty string
   */
  static void resolveSlots(
      String template, String[] slotNames, Function<String, SchemaNames> catalog) {
    new PositionalNames(template, slotNames).resolveInserts(catalog);
    new PositionalNames(template, slotNames).resolveArguments(catalog);
  }

  /** As {@link #resolveSlots}, for the inserts inside a MERGE or a WITH clause. */
  static void resolveInsertedSlots(
      String template, String[] slotNames, Function<String, SchemaNames> catalog) {
    new PositionalNames(template, slotNames).resolveInserts(catalog);
  }

  /**
   * Names the cells of {@code (VALUES ...) alias (columns)}, if {@code filter} accepts a column.
   */
  static void resolveDerivedTables(String template, String[] slotNames, Predicate<String> filter) {
    PositionalNames names = new PositionalNames(template, slotNames);
    for (Matcher head = VALUES_HEAD.matcher(template); head.find(names.offset); ) {
      names.skipTo(head.end());
      PositionalNames lookahead = new PositionalNames(template, new String[0]);
      lookahead.offset = head.end();
      lookahead.resolveList(index -> "", 1);
      Matcher alias = ALIAS.matcher(template).region(lookahead.offset, template.length());
      String list =
          head.group("columns") != null
              ? head.group("columns")
              : alias.lookingAt() ? alias.group("columns") : "";
      String[] columns = list.split(",", -1);
      boolean named = Stream.of(columns).anyMatch(filter);
      names.resolveList(index -> named && index < columns.length ? columns[index] : "", 1);
    }
  }

  private void resolveInserts(Function<String, SchemaNames> catalog) {
    for (Matcher head = INSERT_HEAD.matcher(template); head.find(offset); ) {
      IntFunction<String> names;
      if (head.group("columns") == null) {
        names =
            lookUpNames(
                catalog
                    .apply(getName(head, "schema"))
                    .columnsByTable()
                    .get(getName(head, "owner")));
      } else {
        String[] columns = head.group("columns").split(",", -1);
        names = index -> index < columns.length ? columns[index] : "";
      }
      skipTo(head.end());
      resolveList(names, head.group("query") == null ? 1 : 0);
    }
  }

  private void resolveArguments(Function<String, SchemaNames> catalog) {
    for (Matcher head = ROUTINE_HEAD.matcher(template); head.find(offset); ) {
      skipTo(head.end());
      var routines = catalog.apply(getName(head, "schema")).parametersByRoutine();
      Map<Integer, String> parameters =
          routines == null ? null : routines.get(getName(head, "owner"));
      if (routines == null ? head.group("call") != null : parameters != null) {
        resolveList(lookUpNames(parameters), 1);
      }
    }
  }

  private static String getName(Matcher head, String group) {
    return Objects.requireNonNullElse(head.group(group), "").toLowerCase(Locale.ROOT);
  }

  private static IntFunction<String> lookUpNames(@Nullable Map<Integer, String> namesByIndex) {
    return index -> namesByIndex == null ? UNKNOWN_NAME : namesByIndex.getOrDefault(index, "");
  }

  private void skipTo(int end) {
    for (; offset < end; offset++) {
      slotIndex += template.charAt(offset) == '?' ? 1 : 0;
    }
  }

  /** Reads a select list if {@code itemDepth} is 0, and parenthesized rows if it is 1. */
  private void resolveList(IntFunction<String> names, int itemDepth) {
    int itemIndex = 0;
    for (int depth = 0; offset < template.length() && depth >= 0; offset++) {
      char character = template.charAt(offset);
      if (depth == 0 && (itemDepth == 0 ? endsSelectList() : " ,(".indexOf(character) < 0)) {
        return;
      } else if (character == '(') {
        itemIndex = ++depth == itemDepth ? 0 : itemIndex;
      } else if (character == ')') {
        depth--;
      } else if (character == ',' && depth == itemDepth) {
        itemIndex++;
      } else if (character == '?') {
        if (slotIndex < slotNames.length && slotNames[slotIndex].isEmpty()) {
          slotNames[slotIndex] = names.apply(itemIndex);
        }
        slotIndex++;
      }
    }
  }

  private boolean endsSelectList() {
    return Stream.of(";", " from ", " where ", " on ")
        .anyMatch(end -> template.regionMatches(true, offset, end, 0, end.length()));
  }
}
