package io.raceproof.agent.hook.grpc;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import io.raceproof.agent.hook.protobuf.LoadedFiles;
import io.raceproof.payload.protobuf.MessageSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds a message type among all files that the process has loaded. Thread-safe. */
final class LoadedTypes {
  private static final int MAX_CACHED_TYPE_COUNT = 64;
  private static final int MAX_NAME_LENGTH = 512;
  private static final Map<String, List<MessageSchema>> SCHEMAS = new HashMap<>();

  private static long cachedVersion;

  private LoadedTypes() {}

  /** Returns null unless {@code typeName} has exactly one definition. */
  static @Nullable MessageSchema findSchema(String typeName) {
    List<MessageSchema> schemas =
        typeName.length() > MAX_NAME_LENGTH ? List.of() : listSchemas(typeName);
    return schemas.size() == 1 ? schemas.get(0) : null;
  }

  private static synchronized List<MessageSchema> listSchemas(String typeName) {
    long version = LoadedFiles.getVersion();
    if (version != cachedVersion || SCHEMAS.size() > MAX_CACHED_TYPE_COUNT) {
      SCHEMAS.clear();
      cachedVersion = version;
    }
    return SCHEMAS.computeIfAbsent(
        typeName,
        name ->
            LoadedFiles.listFiles(FileDescriptor.class).stream()
                .filter(file -> name.startsWith(file.getPackage()))
                .flatMap(file -> streamTypes(file.getMessageTypes(), name))
                .map(DescriptorReader::readType)
                .distinct()
                .toList());
  }

  private static Stream<Descriptor> streamTypes(List<Descriptor> types, String name) {
    return types.stream()
        .filter(type -> name.startsWith(type.getFullName()))
        .flatMap(
            type ->
                name.equals(type.getFullName())
                    ? Stream.of(type)
                    : streamTypes(type.getNestedTypes(), name));
  }
}
