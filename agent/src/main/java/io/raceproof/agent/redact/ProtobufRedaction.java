package io.raceproof.agent.redact;

import io.raceproof.payload.protobuf.MessageSchema;
import io.raceproof.payload.protobuf.MessageSchema.Kind;
import io.raceproof.payload.protobuf.MessageSchema.Member;
import io.raceproof.payload.protobuf.WireField;
import io.raceproof.payload.protobuf.WireField.WireType;
import io.raceproof.protocol.codec.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Redacts a Protocol Buffers message field by field. A scan of the whole message would see no field
 * names, and would take tags and lengths for digits of a card number. Immutable.
 */
public final class ProtobufRedaction {
  private static final Member UNKNOWN_FIELD =
      new Member("", Kind.BYTES, MessageSchema.UNKNOWN_TYPE, false);

  private final MessageSchema schema;
  private final Redactor redactor;

  public ProtobufRedaction(MessageSchema schema, Redactor redactor) {
    this.schema = schema;
    this.redactor = redactor;
  }

  /** Returns null if {@code body} does not parse although its schema may name a secret field. */
  public byte @Nullable [] redactBody(byte[] body) {
    if (schema.types().isEmpty()) {
      WireField whole = new WireField(1, WireType.DELIMITED, 0, Bytes.wrap(body));
      return redactContent(whole, UNKNOWN_FIELD, 0).unwrap();
    }
    List<WireField> fields = WireField.parseMessage(Bytes.wrap(body));
    return fields == null
        ? null
        : redactMessage(fields, new Member("", Kind.MESSAGE, 0, false), 0).unwrap();
  }

  private Bytes redactMessage(List<WireField> fields, Member owner, int depth) {
    boolean typed = owner.kind() == Kind.MESSAGE || owner.kind() == Kind.MAP;
    Map<Integer, Member> members = typed ? schema.getMembers(owner.typeIndex()) : Map.of();
    // A map's key names its value, and a wrapper's or a secret message's field names its content.
    String inheritedName =
        redactor.isRedactedField(owner.name()) || isWrapper(members) ? owner.name() : null;
    List<WireField> redacted = new ArrayList<>(fields.size());
    for (WireField field : fields) {
      Member member = members.getOrDefault(field.number(), UNKNOWN_FIELD);
      if (inheritedName != null) {
        member = new Member(inheritedName, member.kind(), member.typeIndex(), false);
      }
      redacted.add(
          field.type() == WireType.DELIMITED
              ? new WireField(field.number(), field.type(), 0, redactContent(field, member, depth))
              : new WireField(
                  field.number(), field.type(), redactNumber(field, member), Bytes.EMPTY));
      if (owner.kind() == Kind.MAP && field.number() == 1 && inheritedName == null) {
        inheritedName = field.content().toUtf8();
      }
    }
    return WireField.encodeMessage(redacted);
  }

  /** Whether the type is like {@code google.protobuf.StringValue}. */
  private static boolean isWrapper(Map<Integer, Member> members) {
    return members.size() == 1 && members.getOrDefault(1, UNKNOWN_FIELD).name().equals("value");
  }

  private Bytes redactContent(WireField field, Member member, int depth) {
    boolean mayBeMessage =
        switch (member.kind()) {
          case MESSAGE, MAP -> true;
          case BYTES -> !field.isText() && !redactor.isRedactedField(member.name());
          default -> false;
        };
    List<WireField> fields =
        mayBeMessage && depth < WireField.MAX_DEPTH
            ? WireField.parseMessage(field.content())
            : null;
    // Opaque bytes that parse by chance must not change by being encoded again.
    if (fields == null
        || (member.kind() == Kind.BYTES
            && !WireField.encodeMessage(fields).equals(field.content()))) {
      return Bytes.wrap(redactor.redactField(member.name(), field.content().unwrap()));
    }
    return redactMessage(fields, member, depth + 1);
  }

  /** Gives an integer the token of its decimal form, as in JSON. */
  private long redactNumber(WireField field, Member member) {
    int shift = member.kind() == Kind.ZIGZAG ? 1 : 0;
    boolean integer =
        switch (member.kind()) {
          case INTEGER, FIXED32, FIXED64 -> true;
          case ZIGZAG -> (field.bits() & 1) == 0;
          default -> false;
        };
    if (!integer || field.bits() < 0) {
      return field.bits();
    }
    byte[] digits = Long.toString(field.bits() >> shift).getBytes(StandardCharsets.US_ASCII);
    byte[] token = redactor.redactField(member.name(), digits);
    return Long.parseUnsignedLong(new String(token, StandardCharsets.US_ASCII)) << shift;
  }
}
