package io.raceproof.stores.redis.model;

import io.raceproof.payload.DisplayText;
import io.raceproof.payload.serial.JavaSerialization;
import io.raceproof.protocol.codec.Bytes;
import java.util.stream.Collectors;

/** Renders binary-safe Redis data as text. */
public final class RedisText {
  private RedisText() {}

  public static String describeValue(RedisValue value) {
    if (value instanceof RedisValue.Array array) {
      return array.elements().stream()
          .map(RedisText::describeValue)
          .collect(Collectors.joining(", ", "[", "]"));
    }
    if (value instanceof RedisValue.ErrorReply error) {
      return "(error) " + error.message();
    }
    return value.isNil() ? "(nil)" : describeBytes(value.asBytes());
  }

  /** As {@link DisplayText#escapeBytes}, but a Java-serialized object is shown as JSON. */
  static String describeBytes(Bytes bytes) {
    return DisplayText.escapeBytes(JavaSerialization.convertToJson(bytes));
  }
}
