package io.raceproof.payload.format;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.payload.format.DocumentVisitor.ValueType;
import io.raceproof.payload.serial.JavaSerialization;
import io.raceproof.payload.serial.StreamValue;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Visits the strings, byte arrays and integers of a Java serialization stream, in stream order. A
 * shared value is visited under each of its paths, and the first replacement applies.
 */
final class SerializationFormat {
  private SerializationFormat() {}

  static byte @Nullable [] visitDocument(byte[] text, int start, int end, DocumentVisitor visitor) {
    byte[] stream = Arrays.copyOfRange(text, start, end);
    Edits edits = new Edits(stream, 0, stream.length);
    for (StreamValue value : JavaSerialization.listValues(stream)) {
      if (value.kind() == StreamValue.Kind.UNPARSED) {
        return edits.buildPartialResult(value.start(), visitor);
      }
      boolean integer = value.kind() == StreamValue.Kind.INTEGER;
      byte[] bytes = Arrays.copyOfRange(stream, value.start(), value.end());
      boolean characters = value.kind() == StreamValue.Kind.CHARACTERS;
      byte[] content =
          integer
              ? new BigInteger(bytes).toString().getBytes(UTF_8)
              : characters ? new String(bytes, UTF_16BE).getBytes(UTF_8) : bytes;
      byte[] replacement = value.kind() == StreamValue.Kind.NAME ? visitKey(bytes, visitor) : null;
      for (List<String> path : value.paths()) {
        if (replacement == null) {
          replacement =
              visitPath(path, integer ? ValueType.NUMBER : ValueType.STRING, content, visitor);
        }
      }
      if (replacement != null && integer) {
        long number = new BigInteger(new String(replacement, UTF_8)).longValue();
        replacement = encodeInteger(number, bytes.length);
      } else if (replacement != null) {
        replacement = characters ? new String(replacement, UTF_8).getBytes(UTF_16BE) : replacement;
        edits.replaceRange(
            value.start() - value.lengthWidth(),
            value.start(),
            encodeInteger(
                replacement.length / (characters ? Character.BYTES : 1), value.lengthWidth()));
      }
      edits.replaceRange(value.start(), value.end(), replacement);
    }
    return edits.buildResult();
  }

  private static byte @Nullable [] visitKey(byte[] key, DocumentVisitor visitor) {
    visitor.beginFields();
    byte[] replacement = visitor.visitName(key, 0, key.length);
    visitor.endContainer();
    return replacement;
  }

  private static byte @Nullable [] visitPath(
      List<String> path, ValueType type, byte[] content, DocumentVisitor visitor) {
    for (String name : path) {
      byte[] encoded = name.getBytes(UTF_8);
      visitor.beginFields();
      visitor.visitName(encoded, 0, encoded.length);
    }
    byte[] replacement = visitor.visitValue(type, content, 0, content.length);
    path.forEach(name -> visitor.endContainer());
    return replacement;
  }

  private static byte[] encodeInteger(long value, int width) {
    byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(value).array();
    return Arrays.copyOfRange(bytes, Long.BYTES - width, Long.BYTES);
  }
}
