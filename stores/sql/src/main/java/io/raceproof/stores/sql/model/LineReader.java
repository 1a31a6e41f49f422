package io.raceproof.stores.sql.model;

import io.raceproof.protocol.codec.FormatException;
import java.util.ArrayList;
import java.util.List;

/** Reads what {@link LineWriter} wrote. Malformed input throws {@link FormatException}. */
final class LineReader {
  static final List<SqlValue.Type> TYPES = List.of(SqlValue.Type.values());
  private final String input;
  private int position;

  LineReader(String input) {
    this.input = input;
  }

  boolean hasLine() {
    return position < input.length();
  }

  List<String> readFields() {
    List<String> fields = new ArrayList<>();
    StringBuilder field = new StringBuilder();
    for (char character = readCharacter(); character != '\n'; character = readCharacter()) {
      if (character == '\t') {
        fields.add(field.toString());
        field.setLength(0);
      } else {
        field.append(character == LineWriter.ESCAPE ? readCharacter() : character);
      }
    }
    return fields;
  }

  List<String> readFields(int expectedCount) {
    List<String> fields = readFields();
    if (fields.size() != expectedCount) {
      throw new FormatException(
          "expected " + expectedCount + " fields in a SQL operation, found " + fields.size());
    }
    return fields;
  }

  List<SqlValue> readValues() {
    return readFields().stream().map(LineReader::decodeValue).toList();
  }

  private static SqlValue decodeValue(String field) {
    int typeIndex = field.isEmpty() ? -1 : field.charAt(0) - LineWriter.FIRST_TYPE_TAG;
    if (typeIndex < 0 || typeIndex >= TYPES.size()) {
      throw new FormatException("unknown SQL value type " + typeIndex);
    }
    return new SqlValue(TYPES.get(typeIndex), field.substring(1));
  }

  private char readCharacter() {
    if (!hasLine()) {
      throw new FormatException("truncated SQL operation of length " + input.length());
    }
    return input.charAt(position++);
  }
}
