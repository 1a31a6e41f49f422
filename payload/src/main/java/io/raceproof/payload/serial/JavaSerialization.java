package io.raceproof.payload.serial;

import io.raceproof.payload.serial.SerializedObject.StringValue;
import io.raceproof.protocol.codec.Bytes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Reads Java-serialized values without their classes. Spring's Redis cache, {@code RedisTemplate}
 * and Spring Session store this format by default.
 */
public final class JavaSerialization {
  private static final byte[] HEADER = {(byte) 0xac, (byte) 0xed, 0, 5};
  private static final long MAX_EXPANSION_FACTOR = 16;

  private JavaSerialization() {}

  public static boolean hasHeader(byte[] value) {
    return value.length > HEADER.length
        && Arrays.equals(value, 0, HEADER.length, HEADER, 0, HEADER.length);
  }

  /** Whether {@code text}, which has one character for each byte, may embed a stream. */
  public static boolean containsHeader(String text) {
    return text.contains(new String(HEADER, StandardCharsets.ISO_8859_1));
  }

  /** Returns the string that {@code value} serializes, if it is exactly one string. */
  public static Optional<String> decodeString(byte[] value) {
    try {
      return hasHeader(value)
              && new ObjectStreamParser(value).readRoot() instanceof StringValue string
          ? Optional.of(string.text())
          : Optional.empty();
    } catch (IOException malformed) {
      return Optional.empty();
    }
  }

  /**
   * Returns a serialized object as JSON, and any other or malformed {@code value} unchanged. It
   * needs Jackson, so the agent must not call it.
   */
  public static Bytes convertToJson(Bytes value) {
    return renderStream(value, false);
  }

  /** As {@link #convertToJson}, with each object's {@code @class} and with quotes at the root. */
  public static Bytes convertToTypedJson(Bytes value) {
    return renderStream(value, true);
  }

  /** Returns the strings, byte arrays and integer fields of {@code stream} in stream order. */
  public static List<StreamValue> listValues(byte[] stream) {
    return new ObjectStreamParser(stream).listValues();
  }

  private static Bytes renderStream(Bytes value, boolean typed) {
    if (!hasHeader(value.unwrap())) {
      return value;
    }
    try {
      Object root = new ObjectStreamParser(value.unwrap()).readRoot();
      return Bytes.ofUtf8(
          new ObjectRenderer(MAX_EXPANSION_FACTOR * value.length(), typed).renderDocument(root));
    } catch (IOException
        | DateTimeException
        | NumberFormatException
        | ArithmeticException malformed) {
      return value;
    }
  }
}
