package io.raceproof.payload.protobuf;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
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
  public static @Nullable WireFields parseMessage(Bytes message) {
    return WireFields.parseContent(message, WireField::readField, WireField::writeField);
  }

  private static @Nullable WireField readField(ByteReader reader) {
    long tag = reader.readVarLong();
    WireType type =
        switch ((int) tag & 7) {
          case 0 -> WireType.VARINT;
          case 1 -> WireType.FIXED64;
          case 2 -> WireType.DELIMITED;
          case 5 -> WireType.FIXED32;
          default -> null;
        };
    return type == null || tag >>> 3 == 0 || tag >>> Integer.SIZE != 0
        ? null
        : readValue((int) (tag >>> 3), type, reader);
  }

  public static Bytes encodeMessage(Iterable<WireField> fields) {
    ByteWriter writer = new ByteWriter(64);
    fields.forEach(field -> field.writeField(writer));
    return writer.toBytes();
  }

  public WireField withBits(long replacement) {
    return new WireField(number, type, replacement, content);
  }

  public WireField withContent(Bytes replacement) {
    return new WireField(number, type, bits, replacement);
  }

  private void writeField(ByteWriter writer) {
    writer.writeVarLong((long) number << 3 | type.code);
    writeValue(writer);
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

  /** Splits a packed repeated field. Returns null if it is not packed, or malformed. */
  public @Nullable WireFields unpackValues(MessageSchema.Kind kind) {
    return type != WireType.DELIMITED || kind.wireType == WireType.DELIMITED
        ? null
        : WireFields.parseContent(
            content, reader -> readValue(number, kind.wireType, reader), WireField::writeValue);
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
