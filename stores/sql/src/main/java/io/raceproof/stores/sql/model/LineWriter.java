package io.raceproof.stores.sql.model;

import io.raceproof.protocol.codec.Bytes;
import java.util.List;

/**
 * Writes lines of tab-terminated fields. Unlike a length prefix, a separator never merges with a
 * value into one token, so the oracle can search and mask encoded operations as text.
 */
final class LineWriter {
  static final char ESCAPE = 0x1b;
  static final char FIRST_TYPE_TAG = '!';
  private static final int INITIAL_CAPACITY = 256;
  private final StringBuilder output = new StringBuilder(INITIAL_CAPACITY);

  LineWriter writeFields(Object... fields) {
    for (Object field : fields) {
      appendField(field.toString());
    }
    output.append('\n');
    return this;
  }

  LineWriter writeValues(List<SqlValue> values) {
    for (SqlValue value : values) {
      output.append((char) (FIRST_TYPE_TAG + LineReader.TYPES.indexOf(value.type())));
      appendField(value.text());
    }
    output.append('\n');
    return this;
  }

  Bytes toBytes() {
    return Bytes.ofUtf8(toString());
  }

  @Override
  public String toString() {
    return output.toString();
  }

  private void appendField(String text) {
    // Otherwise the separator after a long text would double the buffer.
    if (text.length() > INITIAL_CAPACITY) {
      output.ensureCapacity(output.length() + text.length() + INITIAL_CAPACITY);
    }
    if (text.indexOf('\t') < 0 && text.indexOf('\n') < 0 && text.indexOf(ESCAPE) < 0) {
      output.append(text).append('\t');
      return;
    }
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '\t' || character == '\n' || character == ESCAPE) {
        output.append(ESCAPE);
      }
      output.append(character);
    }
    output.append('\t');
  }
}
