package io.raceproof.agent.hook.kafka;

import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Calls constructors whose parameters differ between versions. Only replay mode needs them. */
final class Constructors {
  private Constructors() {}

  static <T> T createInstance(Class<T> type, @Nullable Object... arguments) {
    return tryCreateInstance(type, arguments)
        .orElseThrow(() -> new LinkageError("no member " + type.getName() + ".<init>"));
  }

  /** Returns empty if no public constructor of {@code type} accepts {@code arguments}. */
  static <T> Optional<T> tryCreateInstance(Class<T> type, @Nullable Object... arguments) {
    return Stream.of(type.getConstructors())
        .flatMap(constructor -> invokeConstructor(constructor, arguments).stream())
        .map(type::cast)
        .findFirst();
  }

  /** A {@code Long} parameter is the optional checksum of versions before 3.0. */
  private static Optional<Object> invokeConstructor(
      Constructor<?> constructor, @Nullable Object[] arguments) {
    List<@Nullable Object> values = new ArrayList<>(Arrays.asList(arguments));
    int checksumIndex = List.of(constructor.getParameterTypes()).indexOf(Long.class);
    if (checksumIndex >= 0) {
      values.add(checksumIndex, null);
    }
    try {
      return Optional.of(constructor.newInstance(values.toArray()));
    } catch (IllegalArgumentException otherParameters) {
      return Optional.empty();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(constructor + " failed", e);
    }
  }
}
