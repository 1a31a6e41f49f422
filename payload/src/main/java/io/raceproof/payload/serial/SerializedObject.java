package io.raceproof.payload.serial;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An object in a Java serialization stream. A value is null, a boxed primitive, a {@link
 * StringValue}, {@code Bytes}, a list for an array, or another object. The graph may have cycles.
 */
final class SerializedObject {
  final String className;
  final Map<String, @Nullable Object> fields = new LinkedHashMap<>();

  /** What the class's {@code writeObject} or {@code writeExternal} wrote after the fields. */
  final List<@Nullable Object> annotations = new ArrayList<>();

  record StringValue(String text) {}

  SerializedObject(String className) {
    this.className = className;
  }
}
