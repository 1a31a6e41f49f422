package io.raceproof.agent.hook.grpc;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Message;
import io.raceproof.payload.protobuf.MessageSchema;
import io.raceproof.payload.protobuf.SchemaResolver;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The message types that a message's file declares or imports, at any depth, and then those that
 * the process has loaded. Thread-safe.
 */
final class ImportedTypes implements SchemaResolver {
  private final Map<String, Descriptor> descriptors = new HashMap<>();
  private final Map<String, MessageSchema> schemas = new ConcurrentHashMap<>();

  private ImportedTypes(FileDescriptor file) {
    addFile(file, new HashSet<>());
  }

  static SchemaResolver createResolver(@Nullable Object prototype) {
    return prototype instanceof Message message
        ? new ImportedTypes(message.getDescriptorForType().getFile())
        : NONE;
  }

  @Override
  public @Nullable MessageSchema findSchema(String typeName) {
    Descriptor descriptor = descriptors.get(typeName);
    return descriptor == null
        ? LoadedTypes.findSchema(typeName)
        : schemas.computeIfAbsent(typeName, name -> DescriptorReader.readType(descriptor));
  }

  private void addFile(FileDescriptor file, Set<FileDescriptor> visitedFiles) {
    if (visitedFiles.add(file)) {
      addTypes(file.getMessageTypes());
      file.getDependencies().forEach(dependency -> addFile(dependency, visitedFiles));
    }
  }

  private void addTypes(List<Descriptor> types) {
    for (Descriptor type : types) {
      descriptors.put(type.getFullName(), type);
      addTypes(type.getNestedTypes());
    }
  }
}
