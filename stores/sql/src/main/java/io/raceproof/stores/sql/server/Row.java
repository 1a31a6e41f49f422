package io.raceproof.stores.sql.server;

import io.raceproof.stores.sql.model.SqlKeys;
import io.raceproof.stores.sql.model.SqlValue;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;

/** An immutable row, by lower-case column name. A column that is absent is unknown. */
record Row(Map<String, SqlValue> cells) {
  static final Row EMPTY = new Row(Map.of());

  Row {
    Map<String, SqlValue> known = new TreeMap<>(cells);
    known.values().removeIf(value -> !value.isKnown());
    cells = Collections.unmodifiableMap(known);
  }

  SqlValue getValue(String column) {
    return cells.getOrDefault(column, SqlValue.UNKNOWN);
  }

  /** Whether each of {@code columns} is known and not NULL. */
  boolean hasValues(Collection<String> columns) {
    return columns.stream()
        .allMatch(column -> getValue(column).isKnown() && !getValue(column).isNull());
  }

  /** Whether this row has each of {@code other}'s cells. */
  boolean includes(Row other) {
    return other.cells.keySet().stream()
        .allMatch(column -> getValue(column).isSameAs(other.getValue(column)));
  }

  /** Whether some column is known in both rows, with different values. */
  boolean contradicts(Row other) {
    return !includes(other.selectColumns(cells.keySet()));
  }

  Row selectColumns(Collection<String> columns) {
    Map<String, SqlValue> selected = new HashMap<>(cells);
    selected.keySet().retainAll(columns);
    return new Row(selected);
  }

  Row mapCells(BiFunction<String, SqlValue, SqlValue> mapper) {
    Map<String, SqlValue> mapped = new HashMap<>(cells);
    mapped.replaceAll(mapper);
    return new Row(mapped);
  }

  Row selectIdentifiers() {
    return selectColumns(cells.keySet().stream().filter(SqlKeys::isIdentifier).toList());
  }

  /** Returns this row with its unknown cells taken from {@code defaults}. */
  Row withDefaults(Row defaults) {
    Map<String, SqlValue> merged = new HashMap<>(defaults.cells);
    merged.putAll(cells);
    return new Row(merged);
  }
}
