package io.raceproof.agent.hook.grpc;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Message;
import io.raceproof.agent.hook.protobuf.LoadedFiles;
import io.raceproof.payload.protobuf.MessageSchema;
import io.raceproof.payload.protobuf.MessageSchema.Kind;
import io.raceproof.payload.protobuf.MessageSchema.Member;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a schema from the descriptors in generated classes, nearest types first. Used once. */
final class DescriptorReader {
  private final List<Object> descriptors = new ArrayList<>();

  private DescriptorReader() {}

  static MessageSchema readSchema(@Nullable Object prototype) {
    return prototype instanceof Message message
        ? readType(message.getDescriptorForType())
        : MessageSchema.UNKNOWN;
  }

  static MessageSchema readType(Descriptor root) {
    DescriptorReader reader = new DescriptorReader();
    reader.descriptors.add(root);
    List<Map<Integer, Member>> types = new ArrayList<>();
    while (types.size() < reader.descriptors.size()) {
      types.add(reader.readMembers(reader.descriptors.get(types.size())));
    }
    return new MessageSchema(types);
  }

  private Map<Integer, Member> readMembers(Object descriptor) {
    Map<Integer, Member> members = new LinkedHashMap<>();
    if (descriptor instanceof Descriptor message) {
      for (FieldDescriptor field : listFields(message)) {
        members.put(
            field.getNumber(),
            new Member(field.getName(), getKind(field), findTypeIndex(field), field.isRepeated()));
      }
    } else {
      for (EnumValueDescriptor constant : ((EnumDescriptor) descriptor).getValues()) {
        members.put(constant.getNumber(), new Member(constant.getName(), Kind.INTEGER, 0, false));
      }
    }
    return members;
  }

  /** Includes the extensions in the message's own file and in those loaded so far. */
  private static List<FieldDescriptor> listFields(Descriptor message) {
    if (!message.isExtendable()) {
      return message.getFields();
    }
    Stream<FieldDescriptor> extensions =
        Stream.concat(
                Stream.of(message.getFile()), LoadedFiles.listFiles(FileDescriptor.class).stream())
            .flatMap(file -> streamExtensions(file.getExtensions(), file.getMessageTypes()))
            .filter(extension -> extension.getContainingType().equals(message));
    return Stream.concat(message.getFields().stream(), extensions).toList();
  }

  private static Stream<FieldDescriptor> streamExtensions(
      List<FieldDescriptor> declared, List<Descriptor> types) {
    return Stream.concat(
        declared.stream(),
        types.stream()
            .flatMap(type -> streamExtensions(type.getExtensions(), type.getNestedTypes())));
  }

  private int findTypeIndex(FieldDescriptor field) {
    Object type =
        switch (getKind(field)) {
          case MESSAGE, MAP -> field.getMessageType();
          case ENUM -> field.getEnumType();
          default -> descriptors.get(0);
        };
    if (!descriptors.contains(type)) {
      descriptors.add(type);
    }
    return descriptors.indexOf(type);
  }

  private static Kind getKind(FieldDescriptor field) {
    return switch (field.getType()) {
      case INT32, INT64, UINT32, UINT64 -> Kind.INTEGER;
      case SINT32, SINT64 -> Kind.ZIGZAG;
      case BOOL -> Kind.BOOLEAN;
      case ENUM -> Kind.ENUM;
      case FIXED32, SFIXED32 -> Kind.FIXED32;
      case FIXED64, SFIXED64 -> Kind.FIXED64;
      case FLOAT -> Kind.FLOAT;
      case DOUBLE -> Kind.DOUBLE;
      case STRING -> Kind.STRING;
      case BYTES, GROUP -> Kind.BYTES;
      case MESSAGE -> field.isMapField() ? Kind.MAP : Kind.MESSAGE;
    };
  }
}
