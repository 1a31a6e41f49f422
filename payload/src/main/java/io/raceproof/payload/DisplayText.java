package io.raceproof.payload;

import io.raceproof.payload.serial.JavaSerialization;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.run.StoredValue;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.Collectors;

/** Renders binary-safe keys and values as text. */
public final class DisplayText {
  private DisplayText() {}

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

  /** Renders {@code value} for a report. */
  public static String describeValue(StoredValue value) {
    String text =
        value.elements().stream()
            .map(DisplayText::describeElement)
            .collect(Collectors.joining(", "));
    return switch (value.shape()) {
      case SCALAR -> text;
      case FIELDS, MEMBERS -> "{" + text + "}";
      case SEQUENCE -> "[" + text + "]";
    };
  }

  private static String describeElement(StoredValue.Element element) {
    return JavaSerialization.convertToJson(element.name()).toUtf8()
        + (element.name().isEmpty() || element.value().isEmpty() ? "" : "=")
        + JavaSerialization.convertToJson(element.value()).toUtf8();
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
