package io.raceproof.agent.hook.concurrent;

import io.raceproof.agent.site.CodeOwner;
import java.lang.reflect.Field;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/**
 * Finds the task inside the wrappers of OpenTelemetry's agent, of gRPC and of Spring's scheduler.
 */
final class Wrappers {
  private static final String[] CONTEXT_PREFIXES = {
    "io.opentelemetry.javaagent.", "io.grpc.Context$"
  };
  private static final String[] JOB_PREFIXES = {
    "io.opentelemetry.javaagent.", "org.springframework.scheduling."
  };
  private static final ClassValue<Optional<Field>> DELEGATES =
      new ClassValue<>() {
        @Override
        protected Optional<Field> computeValue(Class<?> type) {
          return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
              .flatMap(declaring -> Stream.of(declaring.getDeclaredFields()))
              .filter(
                  field -> field.getType() == Runnable.class || field.getType() == Callable.class)
              .filter(Field::trySetAccessible)
              .findFirst();
        }
      };

  private Wrappers() {}

  /** Returns the object that was submitted, which is {@code function} unless a context wraps it. */
  static Object unwrapFunction(Object function) {
    return unwrapAll(function, CONTEXT_PREFIXES);
  }

  /** Returns the innermost task of a scheduled job. */
  static Object unwrapJob(Object job) {
    return unwrapAll(job, JOB_PREFIXES);
  }

  private static Object unwrapAll(Object function, String[] wrapperPrefixes) {
    Class<?> type = function.getClass();
    Field field =
        CodeOwner.hasPrefix(type.getName(), wrapperPrefixes)
            ? DELEGATES.get(type).orElse(null)
            : null;
    try {
      Object delegate = field == null ? null : field.get(function);
      return delegate == null ? function : unwrapAll(delegate, wrapperPrefixes);
    } catch (IllegalAccessException inaccessible) {
      return function;
    }
  }
}
