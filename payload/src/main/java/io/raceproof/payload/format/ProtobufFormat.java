package io.raceproof.payload.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.payload.format.DocumentVisitor.ValueType;
import io.raceproof.payload.protobuf.MessageSchema;
import io.raceproof.payload.protobuf.MessageSchema.Kind;
import io.raceproof.payload.protobuf.MessageSchema.Member;
import io.raceproof.payload.protobuf.WireField;
import io.raceproof.payload.protobuf.WireField.WireType;
import io.raceproof.protocol.codec.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Visits a Protocol Buffers message. A field that the schema lacks is named by its number. */
public final class ProtobufFormat {
  /** Nearly every message has a control character among its first tags and lengths. */
  private static final int PROBED_LENGTH = 4;

  private final MessageSchema schema;
  private final DocumentVisitor visitor;

  public ProtobufFormat(MessageSchema schema, DocumentVisitor visitor) {
    this.schema = schema;
    this.visitor = visitor;
  }

  /** Opaque bytes that parse by chance count only if encoding them again changes nothing. */
  static boolean isMessage(byte[] text, int start, int end) {
    int probeEnd = text[start] == '\n' ? end : Math.min(end, start + PROBED_LENGTH);
    if (!Ascii.isBinary(text, start, probeEnd)
        && !(text[start] == '\n' && text[start + 1] == end - start - 2)) {
      return false;
    }
    Bytes message = Bytes.wrap(Arrays.copyOfRange(text, start, end));
    List<WireField> fields = WireField.parseMessage(message);
    return fields != null && WireField.encodeMessage(fields).equals(message);
  }

  /** See {@link Format#visitDocument}. */
  public byte @Nullable [] visitDocument(byte[] text, int start, int end) {
    List<WireField> fields =
        WireField.parseMessage(Bytes.wrap(Arrays.copyOfRange(text, start, end)));
    return fields == null
        ? visitor.visitValue(ValueType.UNPARSED, text, start, end)
        : visitMessage(fields, new Member("", Kind.MESSAGE, 0, false), 0);
  }

  private byte @Nullable [] visitMessage(List<WireField> fields, Member owner, int depth) {
    Map<Integer, Member> members = schema.getMembers(owner.typeIndex());
    boolean changed = false;
    visitor.beginFields();
    for (int index = 0; index < fields.size(); index++) {
      WireField field = fields.get(index);
      Member member = members.get(field.number());
      // A map entry's key names its value.
      byte[] name =
          owner.kind() == Kind.MAP && index == 1
              ? fields.get(0).content().unwrap()
              : (member == null ? Integer.toString(field.number()) : member.name()).getBytes(UTF_8);
      visitor.visitName(name, 0, name.length);
      WireField replacement =
          field.type() == WireType.DELIMITED
              ? visitContent(field, member, depth)
              : visitNumber(field, member == null ? Kind.INTEGER : member.kind());
      changed |= replacement != null;
      fields.set(index, replacement == null ? field : replacement);
    }
    visitor.endContainer();
    return changed ? WireField.encodeMessage(fields).unwrap() : null;
  }

  private @Nullable WireField visitContent(WireField field, @Nullable Member member, int depth) {
    boolean message =
        member != null && (member.kind() == Kind.MESSAGE || member.kind() == Kind.MAP);
    List<WireField> fields =
        message && depth < WireField.MAX_DEPTH ? WireField.parseMessage(field.content()) : null;
    byte[] content = field.content().unwrap();
    byte[] replacement =
        member != null && fields != null
            ? visitMessage(fields, member, depth + 1)
            : visitor.visitValue(ValueType.STRING, content, 0, content.length);
    return replacement == null
        ? null
        : new WireField(field.number(), field.type(), 0, Bytes.wrap(replacement));
  }

  private @Nullable WireField visitNumber(WireField field, Kind kind) {
    int shift = kind == Kind.ZIGZAG && (field.bits() & 1) == 0 ? 1 : 0;
    boolean replaceable =
        field.bits() >= 0
            && (shift == 1 || kind == Kind.INTEGER || kind == Kind.FIXED32 || kind == Kind.FIXED64);
    byte[] digits = Long.toString(field.bits() >> shift).getBytes(UTF_8);
    byte[] replacement =
        visitor.visitValue(
            replaceable ? ValueType.NUMBER : ValueType.CONSTANT, digits, 0, digits.length);
    if (replacement == null) {
      return null;
    }
    long bits = Long.parseUnsignedLong(new String(replacement, UTF_8)) << shift;
    return new WireField(field.number(), field.type(), bits, Bytes.EMPTY);
  }
}
