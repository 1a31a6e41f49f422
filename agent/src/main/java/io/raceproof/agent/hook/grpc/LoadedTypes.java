package io.raceproof.agent.hook.grpc;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import io.raceproof.agent.hook.protobuf.LoadedFiles;
import io.raceproof.payload.protobuf.MessageSchema;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds a message type among all files that the process has loaded. Thread-safe. */
final class LoadedTypes {
  private static final int MAX_CACHED_TYPE_COUNT = 64;
  private static final int MAX_NAME_LENGTH = 512;
  private static final Map<Key, List<MessageSchema>> SCHEMAS = new ConcurrentHashMap<>();

  private record Key(String typeName, long filesVersion) {}

  private LoadedTypes() {}

  /** Returns null unless {@code typeName} has exactly one definition. */
  static @Nullable MessageSchema findSchema(String typeName) {
    List<MessageSchema> schemas =
        typeName.length() > MAX_NAME_LENGTH ? List.of() : listSchemas(typeName);
    return schemas.size() == 1 ? schemas.get(0) : null;
  }

  /** Calls protobuf, which may initialize classes, and so holds no lock. */
  private static List<MessageSchema> listSchemas(String typeName) {
    Key key = new Key(typeName, LoadedFiles.getVersion());
    List<MessageSchema> schemas = SCHEMAS.get(key);
    if (schemas == null) {
      schemas =
          LoadedFiles.listFiles(FileDescriptor.class).stream()
              .filter(file -> hasPrefix(typeName, file.getPackage()))
              .flatMap(file -> streamTypes(file.getMessageTypes(), typeName))
              .map(DescriptorReader::readType)
              .distinct()
              .toList();
      if (SCHEMAS.size() > MAX_CACHED_TYPE_COUNT) {
        SCHEMAS.clear();
      }
      SCHEMAS.put(key, schemas);
    }
    return schemas;
  }

  /** A metadata key has its type's name in lower case. */
  private static boolean hasPrefix(String name, String prefix) {
    return name.startsWith(prefix) || name.startsWith(prefix.toLowerCase(Locale.ROOT));
  }

  private static Stream<Descriptor> streamTypes(List<Descriptor> types, String name) {
    return types.stream()
        .filter(type -> hasPrefix(name, type.getFullName()))
        .flatMap(
            type ->
                name.length() == type.getFullName().length()
                    ? Stream.of(type)
                    : streamTypes(type.getNestedTypes(), name));
  }
}
