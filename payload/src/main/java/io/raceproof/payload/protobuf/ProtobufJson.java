package io.raceproof.payload.protobuf;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.raceproof.payload.protobuf.MessageSchema.Kind;
import io.raceproof.payload.protobuf.MessageSchema.Member;
import io.raceproof.payload.protobuf.WireField.WireType;
import io.raceproof.protocol.codec.Bytes;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Renders a message as JSON. A field that the schema lacks is named by its number, and its type is
 * guessed from its bytes. Immutable.
 */
public final class ProtobufJson {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private final MessageSchema schema;

  private ProtobufJson(MessageSchema schema) {
    this.schema = schema;
  }

  /** Returns {@code message} itself if it is not in the wire format. */
  public static Bytes convertToJson(Bytes message, MessageSchema schema) {
    JsonNode document = new ProtobufJson(schema).renderMessage(message, 0, 0);
    return document == null ? message : Bytes.ofUtf8(document.toString());
  }

  private @Nullable JsonNode renderMessage(Bytes message, int typeIndex, int depth) {
    WireFields fields = depth < WireField.MAX_DEPTH ? WireField.parseMessage(message) : null;
    if (fields == null) {
      return null;
    }
    ObjectNode object = NODES.objectNode();
    Map<Integer, Member> members = schema.getMembers(typeIndex);
    // An omitted 0 or false must not make a response differ in shape.
    members.forEach(
        (number, member) -> {
          if (member.kind() == Kind.MAP) {
            object.putObject(member.name());
          } else if (member.repeated()) {
            object.putArray(member.name());
          } else if (member.kind() != Kind.MESSAGE) {
            WireField absent = new WireField(number, member.kind().wireType, 0, Bytes.EMPTY);
            object.set(member.name(), renderValue(absent, member, depth));
          }
        });
    for (WireField field : fields) {
      Member member = members.get(field.number());
      if (member == null) {
        addUnknownField(object, field, depth);
      } else {
        addField(object, field, member, depth);
      }
    }
    return renderTimestamp(object);
  }

  private void addField(ObjectNode object, WireField field, Member member, int depth) {
    WireFields elements = field.unpackValues(member.kind());
    for (WireField element : elements == null ? List.of(field) : elements) {
      JsonNode value = renderValue(element, member, depth);
      if (member.kind() == Kind.MAP) {
        boolean named = value.has("key");
        object
            .withObjectProperty(member.name())
            .set(value.path(named ? "key" : "1").asText(), value.get(named ? "value" : "2"));
      } else if (member.repeated()) {
        object.withArrayProperty(member.name()).add(value);
      } else {
        object.set(member.name(), value);
      }
    }
  }

  private void addUnknownField(ObjectNode object, WireField field, int depth) {
    String name = Integer.toString(field.number());
    JsonNode value = guessValue(field, depth);
    JsonNode previous = object.putIfAbsent(name, value);
    if (previous instanceof ArrayNode array) {
      array.add(value);
    } else if (previous != null) {
      object.putArray(name).add(previous).add(value);
    }
  }

  private JsonNode renderValue(WireField field, Member member, int depth) {
    if (field.type() != member.kind().wireType) {
      return guessValue(field, depth);
    }
    long bits = field.bits();
    return switch (member.kind()) {
      case INTEGER, FIXED32, FIXED64, BYTES -> guessValue(field, depth);
      case ZIGZAG -> NODES.numberNode((bits >>> 1) ^ -(bits & 1));
      case BOOLEAN -> NODES.booleanNode(bits != 0);
      case FLOAT -> NODES.numberNode(Float.intBitsToFloat((int) bits));
      case DOUBLE -> NODES.numberNode(Double.longBitsToDouble(bits));
      case STRING -> NODES.textNode(field.content().toUtf8());
      case ENUM -> {
        Member constant = schema.getMembers(member.typeIndex()).get((int) bits);
        yield constant == null ? NODES.numberNode(bits) : NODES.textNode(constant.name());
      }
      case MESSAGE, MAP -> renderMessageOrBytes(field.content(), member.typeIndex(), depth);
    };
  }

  private JsonNode guessValue(WireField field, int depth) {
    if (field.type() != WireType.DELIMITED) {
      return NODES.numberNode(field.bits());
    }
    return field.isText()
        ? NODES.textNode(field.content().toUtf8())
        : renderMessageOrBytes(field.content(), MessageSchema.UNKNOWN_TYPE, depth);
  }

  private JsonNode renderMessageOrBytes(Bytes content, int typeIndex, int depth) {
    JsonNode nested = renderMessage(content, typeIndex, depth + 1);
    return nested == null ? NODES.textNode(HexFormat.of().formatHex(content.unwrap())) : nested;
  }

  /** Renders a {@code google.protobuf.Timestamp} as one value, which can be masked as a time. */
  private static JsonNode renderTimestamp(ObjectNode object) {
    boolean named = object.has("seconds");
    long seconds = object.path(named ? "seconds" : "1").longValue();
    JsonNode nanos = object.path(named ? "nanos" : "2");
    boolean timestamp =
        object.size() == 2
            && seconds >= 1_000_000_000L
            && seconds < 10_000_000_000L
            && nanos.isIntegralNumber()
            && nanos.longValue() >= 0
            && nanos.longValue() < 1_000_000_000L;
    return timestamp
        ? NODES.textNode(Instant.ofEpochSecond(seconds, nanos.longValue()).toString())
        : object;
  }
}
