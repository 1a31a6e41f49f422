package io.raceproof.protocol.redis;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.serial.JavaSerialization;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.Collectors;

/** Renders binary-safe Redis data as text. */
public final class RedisText {
  private RedisText() {}

  /** Returns printable UTF-8 as it is, and anything else with {@code \xNN} escapes. */
  public static String escapeBytes(Bytes bytes) {
    String text = bytes.toUtf8();
    if (isPrintable(text)) {
      return text;
    }
    Optional<String> content = JavaSerialization.decodeString(bytes.unwrap());
    if (content.isPresent() && isPrintable(content.get())) {
      // RedisTemplate's default key format. The suffix keeps it distinct from the plain key.
      return content.get() + " (serialized)";
    }
    StringBuilder escaped = new StringBuilder();
    for (byte next : bytes.unwrap()) {
      if (next >= ' ' && next != '\\') {
        escaped.append((char) next);
      } else {
        escaped.append("\\x").append(HexFormat.of().toHexDigits(next));
      }
    }
    return escaped.toString();
  }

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

  /** As {@link #escapeBytes}, but a Java-serialized object is shown as JSON. */
  static String describeBytes(Bytes bytes) {
    return escapeBytes(JavaSerialization.convertToJson(bytes));
  }

  private static boolean isPrintable(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) < ' ' || text.charAt(index) == 0xfffd) {
        return false;
      }
    }
    return true;
  }
}
