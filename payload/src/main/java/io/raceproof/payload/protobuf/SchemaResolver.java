package io.raceproof.payload.protobuf;

import org.jspecify.annotations.Nullable;

/** Finds the schema of the message in a {@code google.protobuf.Any}. */
@FunctionalInterface
public interface SchemaResolver {
  SchemaResolver NONE = typeName -> null;

  /** {@code typeName} is the full name, which follows the last slash of the type URL. */
  @Nullable MessageSchema findSchema(String typeName);
}
