package io.raceproof.stores.sql.server;

import io.raceproof.stores.sql.model.SqlValue;
import java.util.HashMap;
import java.util.Map;

/**
 * Gives values that a collation treats as equal one spelling in keys: the first seen. Not
 * thread-safe.
 */
final class Spellings {
  private static final int MAX_VALUE_COUNT = 100_000;

  private final Map<String, SqlValue> valuesByFoldedText = new HashMap<>();

  SqlValue getSpelling(String column, SqlValue value) {
    if (valuesByFoldedText.size() > MAX_VALUE_COUNT) {
      valuesByFoldedText.clear();
    }
    return valuesByFoldedText.computeIfAbsent(column + "=" + value.foldCase(), unused -> value);
  }
}
