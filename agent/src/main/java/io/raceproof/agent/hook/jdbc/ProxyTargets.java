package io.raceproof.agent.hook.jdbc;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the object behind a proxy of MySQL's multi-host connections. The application reaches that
 * object through {@code unwrap} and {@code getConnection}. Thread-safe.
 */
final class ProxyTargets {
  private static final Set<String> FIELD_NAMES = Set.of("invokeOn", "thisAsConnection");
  private static final ClassValue<Optional<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected Optional<Field> computeValue(Class<?> type) {
          return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
              .filter(declaring -> declaring.getName().startsWith("com.mysql."))
              .flatMap(declaring -> Stream.of(declaring.getDeclaredFields()))
              .filter(field -> FIELD_NAMES.contains(field.getName()) && field.trySetAccessible())
              .findFirst();
        }
      };

  private ProxyTargets() {}

  /** Returns null if {@code object} is no proxy of that driver. */
  static @Nullable Object findTarget(Object object) {
    if (!(object instanceof Proxy)) {
      return null;
    }
    InvocationHandler handler = Proxy.getInvocationHandler(object);
    Field field = FIELDS.get(handler.getClass()).orElse(null);
    try {
      return field == null ? null : field.get(handler);
    } catch (IllegalAccessException inaccessible) {
      return null;
    }
  }
}
