package io.raceproof.stores.sql.model;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One statement with its values.
 *
 * @param template the text without comments, with {@code ?} for each parameter or numeric literal
 *     and {@code '?'} for each string literal
 * @param values one for each {@code ?} in {@code template}
 */
public record SqlStatement(String template, List<SqlValue> values) {
  private static final Pattern SLOT = Pattern.compile("'\\?'|\\?");

  public SqlValue getValue(int slotIndex) {
    return slotIndex < values.size() ? values.get(slotIndex) : SqlValue.UNKNOWN;
  }

  /** Returns the statements that semicolons separate in this text. */
  public List<SqlStatement> splitStatements() {
    List<SqlStatement> parts = new ArrayList<>();
    int slotIndex = 0;
    for (String text : template.split(";", -1)) {
      int slotCount = (int) text.chars().filter(character -> character == '?').count();
      if (!text.isBlank()) {
        parts.add(new SqlStatement(text.strip(), values.subList(slotIndex, slotIndex + slotCount)));
      }
      slotIndex += slotCount;
    }
    return parts;
  }

  /** Renders the statement with its values in place. */
  @Override
  public String toString() {
    Iterator<SqlValue> remaining = values.iterator();
    return SLOT.matcher(template)
        .replaceAll(
            slot ->
                remaining.hasNext() ? Matcher.quoteReplacement(remaining.next().toString()) : "?");
  }
}
