package io.raceproof.stores.mongodb.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;

/** Decodes the BSON that a driver or a server has written. */
public final class BsonReader {
  private final byte[] bytes;
  private final ByteBuffer buffer;

  public BsonReader(byte[] bytes) {
    this.bytes = bytes;
    buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  public Document readDocument(int start) {
    return new Document(readFields(start, name -> true));
  }

  /** Decodes the fields that {@code names} accepts, of the document at {@code start}. */
  Map<String, Value> readFields(int start, Predicate<String> names) {
    Map<String, Value> fields = new LinkedHashMap<>();
    for (int offset = start + Integer.BYTES; bytes[offset] != 0; ) {
      int nameEnd = BsonType.findNameEnd(buffer, offset + 1);
      int end = BsonType.findValueEnd(bytes[offset], buffer, nameEnd + 1);
      String name = readText(offset + 1, nameEnd);
      if (names.test(name)) {
        fields.put(name, readValue(bytes[offset], nameEnd + 1, end));
      }
      offset = end;
    }
    return fields;
  }

  /** Returns the offset of the value of the field {@code name}, or -1. It allocates nothing. */
  int findField(int start, byte[] name) {
    for (int offset = start + Integer.BYTES; bytes[offset] != 0; ) {
      int nameEnd = findNameEnd(offset + 1);
      if (Arrays.equals(bytes, offset + 1, nameEnd, name, 0, name.length)) {
        return nameEnd + 1;
      }
      offset = BsonType.findValueEnd(bytes[offset], buffer, nameEnd + 1);
    }
    return -1;
  }

  /** Returns the string value at {@code start}, or an empty text if that is -1. */
  String readString(int start) {
    return start < 0
        ? ""
        : readText(start + Integer.BYTES, start + Integer.BYTES + readInt(start) - 1);
  }

  /** Returns the 64-bit integer at {@code offset}, or 0 if that is -1. */
  long readLong(int offset) {
    return offset < 0 ? 0 : buffer.getLong(offset);
  }

  int readInt(int offset) {
    return buffer.getInt(offset);
  }

  int findNameEnd(int start) {
    return BsonType.findNameEnd(buffer, start);
  }

  String readText(int start, int end) {
    return new String(bytes, start, end - start, UTF_8);
  }

  private ValueList readList(int start) {
    List<Value> elements = new ArrayList<>();
    for (int offset = start + Integer.BYTES; bytes[offset] != 0; ) {
      int valueStart = findNameEnd(offset + 1) + 1;
      int end = BsonType.findValueEnd(bytes[offset], buffer, valueStart);
      elements.add(readValue(bytes[offset], valueStart, end));
      offset = end;
    }
    return new ValueList(elements);
  }

  private Value readValue(byte type, int start, int end) {
    return switch (type) {
      case BsonType.DOCUMENT -> readDocument(start);
      case BsonType.ARRAY -> readList(start);
      case BsonType.STRING -> Scalar.of(readString(start));
      case BsonType.INTEGER -> Scalar.of(buffer.getInt(start));
      case BsonType.LONG -> Scalar.ofLong(buffer.getLong(start));
      case BsonType.BOOLEAN -> bytes[start] == 0 ? Scalar.FALSE : Scalar.TRUE;
      case BsonType.NULL -> Scalar.NULL;
      case BsonType.OBJECT_ID ->
          new Scalar(Scalar.Type.OBJECT_ID, HexFormat.of().formatHex(bytes, start, end));
      case BsonType.DATE ->
          new Scalar(Scalar.Type.DATE, Instant.ofEpochMilli(buffer.getLong(start)).toString());
      case BsonType.DOUBLE ->
          Double.isFinite(buffer.getDouble(start))
              ? new Scalar(Scalar.Type.DOUBLE, Double.toString(buffer.getDouble(start)))
              : readOpaque(type, start, end);
      case BsonType.DECIMAL -> readDecimal(start, end);
      case BsonType.BINARY -> readBinary(start, end);
      case BsonType.PATTERN -> {
        int patternEnd = findNameEnd(start);
        yield new Scalar(
            Scalar.Type.PATTERN,
            readText(patternEnd + 1, end - 1) + "/" + readText(start, patternEnd));
      }
      default -> readOpaque(type, start, end);
    };
  }

  private Scalar readDecimal(int start, int end) {
    long high = buffer.getLong(start + Long.BYTES);
    // Two leading exponent bits that are set mark an infinity, a NaN or a non-canonical zero.
    if (((high >>> 61) & 3) == 3) {
      return readOpaque(BsonType.DECIMAL, start, end);
    }
    byte[] magnitude =
        ByteBuffer.allocate(end - start)
            .putLong(high & ((1L << BsonType.DECIMAL_EXPONENT_SHIFT) - 1))
            .putLong(buffer.getLong(start))
            .array();
    int biasedExponent = (int) ((high & Long.MAX_VALUE) >>> BsonType.DECIMAL_EXPONENT_SHIFT);
    BigDecimal number =
        new BigDecimal(
            new BigInteger(high < 0 ? -1 : 1, magnitude),
            BsonType.DECIMAL_EXPONENT_BIAS - biasedExponent);
    return new Scalar(Scalar.Type.DECIMAL, number.toString());
  }

  private Scalar readBinary(int start, int end) {
    byte subtype = bytes[start + Integer.BYTES];
    int contentStart = start + Integer.BYTES + 1;
    if (subtype == BsonType.GENERIC_SUBTYPE) {
      return new Scalar(
          Scalar.Type.BINARY,
          Base64.getEncoder().encodeToString(Arrays.copyOfRange(bytes, contentStart, end)));
    }
    boolean legacy = subtype == BsonType.LEGACY_UUID_SUBTYPE;
    if (end - contentStart != BsonType.UUID_LENGTH
        || !(legacy || subtype == BsonType.UUID_SUBTYPE)) {
      return readOpaque(BsonType.BINARY, start, end);
    }
    ByteBuffer halves =
        ByteBuffer.wrap(bytes, contentStart, BsonType.UUID_LENGTH)
            .order(legacy ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN);
    return new Scalar(
        legacy ? Scalar.Type.LEGACY_UUID : Scalar.Type.UUID,
        new UUID(halves.getLong(), halves.getLong()).toString());
  }

  private Scalar readOpaque(byte type, int start, int end) {
    byte[] content = Arrays.copyOfRange(bytes, start - 1, end);
    content[0] = type;
    return new Scalar(Scalar.Type.OPAQUE, Base64.getEncoder().encodeToString(content));
  }
}
