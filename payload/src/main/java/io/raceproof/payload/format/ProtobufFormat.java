package io.raceproof.payload.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.payload.format.DocumentVisitor.ValueType;
import io.raceproof.payload.protobuf.MessageSchema;
import io.raceproof.payload.protobuf.MessageSchema.Kind;
import io.raceproof.payload.protobuf.MessageSchema.Member;
import io.raceproof.payload.protobuf.SchemaResolver;
import io.raceproof.payload.protobuf.WireField;
import io.raceproof.payload.protobuf.WireField.WireType;
import io.raceproof.payload.protobuf.WireFields;
import io.raceproof.protocol.codec.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Visits a Protocol Buffers message. A field that the schema lacks is named by its number. */
public final class ProtobufFormat {
  /** Nearly every message has a control character among its first tags and lengths. */
  private static final int PROBED_LENGTH = 4;

  private static final Member ROOT = new Member("", Kind.MESSAGE, 0, false);
  private static final int PACKED_FIELD_NUMBER = 2;
  private static final List<String> ANY_MEMBERS = List.of("type_url", "value");
  private static final List<String> STRUCT_MEMBERS = List.of("fields");

  /** Stands for each field of a packed message without a schema, since any may be a secret. */
  private static final Member UNRESOLVED =
      new Member("secret", Kind.MESSAGE, MessageSchema.UNKNOWN_TYPE, false);

  private final MessageSchema schema;
  private final SchemaResolver resolver;
  private final DocumentVisitor visitor;

  private final @Nullable DocumentVisitor unknownFieldVisitor;

  public ProtobufFormat(MessageSchema schema, SchemaResolver resolver, DocumentVisitor visitor) {
    this(schema, resolver, visitor, null);
  }

  /**
   * @param unknownFieldVisitor if not null, gets each field that a type of {@code schema} lacks,
   *     under a secret's name. The sender's version of the type may have such a name for it
   */
  public ProtobufFormat(
      MessageSchema schema,
      SchemaResolver resolver,
      DocumentVisitor visitor,
      @Nullable DocumentVisitor unknownFieldVisitor) {
    this.unknownFieldVisitor = unknownFieldVisitor;
    this.schema = schema;
    this.resolver = resolver;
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
    WireFields fields = WireField.parseMessage(message);
    return fields != null && WireField.encodeMessage(fields).equals(message);
  }

  /** See {@link Format#visitDocument}. */
  public byte @Nullable [] visitDocument(byte[] text, int start, int end) {
    WireFields fields = WireField.parseMessage(Bytes.wrap(Arrays.copyOfRange(text, start, end)));
    return fields == null
        ? visitor.visitValue(ValueType.UNPARSED, text, start, end)
        : visitMessage(fields, ROOT, 0);
  }

  private byte @Nullable [] visitMessage(WireFields fields, Member owner, int depth) {
    Map<Integer, Member> members = schema.getMembers(owner.typeIndex());
    List<String> memberNames = schema.listMemberNames(owner.typeIndex());
    visitor.beginFields();
    announceConstants(members, fields);
    Map<Integer, WireField> dateFields = new ProtobufDates(members, fields).visitDate(visitor);
    byte[] replacement =
        fields.replaceFields(
            (index, field) -> {
              if (dateFields.containsKey(index)) {
                return dateFields.get(index);
              }
              Member member = owner.equals(UNRESOLVED) ? UNRESOLVED : members.get(field.number());
              if (member == null
                  && unknownFieldVisitor != null
                  && schema.hasType(owner.typeIndex())) {
                return new ProtobufFormat(MessageSchema.UNKNOWN, resolver, unknownFieldVisitor)
                    .visitUnresolved(field, depth);
              }
              // A map entry's key names its value.
              byte[] name =
                  owner.kind() == Kind.MAP && index == 1
                      ? fields.getField(0).content().unwrap()
                      : getFieldName(field, member, memberNames).getBytes(UTF_8);
              visitor.visitName(name, 0, name.length);
              if (field.type() != WireType.DELIMITED) {
                return visitNumber(
                    field, member == null || member.equals(UNRESOLVED) ? null : member.kind());
              } else if (field.number() == PACKED_FIELD_NUMBER && memberNames.equals(ANY_MEMBERS)) {
                return visitPackedMessage(field, fields.getField(0).content().toUtf8(), depth);
              }
              return visitContent(field, member, depth);
            });
    visitor.endContainer();
    return replacement;
  }

  /** A constant of value 0 is absent from the wire. */
  private void announceConstants(Map<Integer, Member> members, WireFields fields) {
    members.forEach(
        (number, member) -> {
          if (member.kind() == Kind.ENUM && !member.repeated()) {
            int value = 0;
            for (WireField field : fields) {
              value = field.number() == number ? (int) field.bits() : value;
            }
            Member constant = schema.getMembers(member.typeIndex()).get(value);
            if (constant != null) {
              visitor.announceConstant(member.name(), constant.name());
            }
          }
        });
  }

  private @Nullable WireField visitUnresolved(WireField field, int depth) {
    byte[] name = UNRESOLVED.name().getBytes(UTF_8);
    visitor.visitName(name, 0, name.length);
    return field.type() == WireType.DELIMITED
        ? visitContent(field, UNRESOLVED, depth)
        : visitNumber(field, null);
  }

  /** The wrappers of a {@code google.protobuf.Struct} must not hide the enclosing name. */
  private static String getFieldName(
      WireField field, @Nullable Member member, List<String> memberNames) {
    if (member == null) {
      return Integer.toString(field.number());
    }
    return member.name().equals("struct_value") || memberNames.equals(STRUCT_MEMBERS)
        ? "value"
        : member.name();
  }

  private @Nullable WireField visitPackedMessage(WireField field, String typeUrl, int depth) {
    MessageSchema packed = resolver.findSchema(typeUrl.substring(typeUrl.lastIndexOf('/') + 1));
    if (packed != null) {
      return new ProtobufFormat(packed, resolver, visitor, unknownFieldVisitor)
          .visitNested(field, ROOT, depth);
    }
    return visitNested(field, UNRESOLVED, depth);
  }

  private @Nullable WireField visitContent(WireField field, @Nullable Member member, int depth) {
    if (member != null && member.repeated()) {
      WireFields elements = field.unpackValues(member.kind());
      if (elements != null) {
        return visitPackedNumbers(field, elements, member.kind());
      }
    }
    boolean message =
        member != null
            && (member.kind() == Kind.MESSAGE || member.kind() == Kind.MAP)
            && !(member.equals(UNRESOLVED) && field.isText());
    return visitNested(field, message ? member : null, depth);
  }

  /** Visits the content as a message of {@code member}'s type if it is one, or else as a string. */
  private @Nullable WireField visitNested(WireField field, @Nullable Member member, int depth) {
    WireFields fields =
        member != null && depth < WireField.MAX_DEPTH
            ? WireField.parseMessage(field.content())
            : null;
    byte[] content = field.content().unwrap();
    byte[] replacement =
        member != null && fields != null
            ? visitMessage(fields, member, depth + 1)
            : visitor.visitValue(ValueType.STRING, content, 0, content.length);
    return replacement == null ? null : field.withContent(Bytes.wrap(replacement));
  }

  private @Nullable WireField visitPackedNumbers(WireField field, WireFields elements, Kind kind) {
    visitor.beginElements();
    byte[] replacement = elements.replaceFields((index, element) -> visitNumber(element, kind));
    visitor.endContainer();
    return replacement == null ? null : field.withContent(Bytes.wrap(replacement));
  }

  /** Without {@code declaredKind}, only bits that are not negative count as an integer. */
  private @Nullable WireField visitNumber(WireField field, @Nullable Kind declaredKind) {
    Kind kind = Objects.requireNonNullElse(declaredKind, Kind.INTEGER);
    String number =
        declaredKind == null && field.bits() < 0
            ? null
            : ProtobufNumbers.formatNumber(field.bits(), kind);
    byte[] text = (number == null ? Long.toString(field.bits()) : number).getBytes(UTF_8);
    byte[] replacement =
        visitor.visitValue(
            number == null ? ValueType.CONSTANT : ValueType.NUMBER, text, 0, text.length);
    return replacement == null
        ? null
        : field.withBits(ProtobufNumbers.parseNumber(new String(replacement, UTF_8), kind));
  }
}
