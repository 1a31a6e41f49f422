package io.raceproof.payload.protobuf;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One field in Protocol Buffers' wire format.
 *
 * @param bits the value of a field that is not length-delimited
 * @param content the value of a length-delimited field
 */
public record WireField(int number, WireType type, long bits, Bytes content) {
  /** Messages nested deeper are treated as bytes. It exceeds protobuf-java's own limit of 100. */
  public static final int MAX_DEPTH = 128;

  /** Groups, which proto3 has dropped, are not supported. */
  public enum WireType {
    VARINT(0),
    FIXED64(1),
    DELIMITED(2),
    FIXED32(5);

    private final int code;

    WireType(int code) {
      this.code = code;
    }
  }

  /** Returns the fields of {@code message} in order, or null if it is not a message. */
  public static @Nullable List<WireField> parseMessage(Bytes message) {
    List<WireField> fields = new ArrayList<>();
    try {
      for (ByteReader reader = new ByteReader(message); reader.remaining() > 0; ) {
        long tag = reader.readVarLong();
        WireType type =
            switch ((int) tag & 7) {
              case 0 -> WireType.VARINT;
              case 1 -> WireType.FIXED64;
              case 2 -> WireType.DELIMITED;
              case 5 -> WireType.FIXED32;
              default -> null;
            };
        if (type == null || tag >>> 3 == 0 || tag >>> Integer.SIZE != 0) {
          return null;
        }
        fields.add(readValue((int) (tag >>> 3), type, reader));
      }
    } catch (FormatException malformed) {
      return null;
    }
    return fields;
  }

  public static Bytes encodeMessage(List<WireField> fields) {
    ByteWriter writer = new ByteWriter(64);
    for (WireField field : fields) {
      writer.writeVarLong((long) field.number << 3 | field.type.code);
      field.writeValue(writer);
    }
    return writer.toBytes();
  }

  /** Returns the content of a packed repeated field. */
  public static Bytes packValues(List<WireField> elements) {
    ByteWriter writer = new ByteWriter(64);
    elements.forEach(element -> element.writeValue(writer));
    return writer.toBytes();
  }

  public WireField withBits(long replacement) {
    return new WireField(number, type, replacement, content);
  }

  public WireField withContent(Bytes replacement) {
    return new WireField(number, type, bits, replacement);
  }

  private void writeValue(ByteWriter writer) {
    switch (type) {
      case VARINT -> writer.writeVarLong(bits);
      case FIXED64 -> writer.writeLong(Long.reverseBytes(bits));
      case DELIMITED -> writer.writeBytes(content);
      case FIXED32 -> writer.writeInt(Integer.reverseBytes((int) bits));
    }
  }

  /** Whether {@code content} is printable UTF-8, which a message almost never is. */
  public boolean isText() {
    return content.toUtf8().chars().allMatch(character -> character >= 0x20 && character != 0xfffd);
  }

  /** Splits a packed repeated field. A field that is not packed, or malformed, stays whole. */
  public List<WireField> unpackValues(MessageSchema.Kind kind) {
    WireType elementType = kind.wireType;
    if (type != WireType.DELIMITED || elementType == WireType.DELIMITED) {
      return List.of(this);
    }
    List<WireField> elements = new ArrayList<>();
    try {
      for (ByteReader reader = new ByteReader(content); reader.remaining() > 0; ) {
        elements.add(readValue(number, elementType, reader));
      }
    } catch (FormatException malformed) {
      return List.of(this);
    }
    return elements;
  }

  private static WireField readValue(int number, WireType type, ByteReader reader) {
    long bits =
        switch (type) {
          case VARINT -> reader.readVarLong();
          case FIXED64 -> Long.reverseBytes(reader.readLong());
          case DELIMITED -> 0;
          case FIXED32 -> Integer.reverseBytes(reader.readInt());
        };
    return new WireField(
        number, type, bits, type == WireType.DELIMITED ? reader.readBytes() : Bytes.EMPTY);
  }
}
