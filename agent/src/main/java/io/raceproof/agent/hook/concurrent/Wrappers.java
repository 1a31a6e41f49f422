package io.raceproof.agent.hook.concurrent;

import io.raceproof.agent.site.CodeOwner;
import io.raceproof.agent.util.JdkInternals;
import java.lang.reflect.Field;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the task inside the wrappers of OpenTelemetry's agent, of gRPC, and of Spring's and Guava's
 * schedulers.
 */
final class Wrappers {
  private static final String[] CONTEXT_PREFIXES = {
    "io.opentelemetry.javaagent.", "io.grpc.Context$"
  };
  private static final String[] JOB_PREFIXES = {
    "io.opentelemetry.javaagent.",
    "org.springframework.scheduling.",
    "com.google.common.util.concurrent."
  };
  private static final String GUAVA_SERVICE_PREFIX =
      "com.google.common.util.concurrent.AbstractScheduledService$";
  private static final FieldFinder DELEGATES =
      new FieldFinder(
          field -> field.getType() == Runnable.class || field.getType() == Callable.class);
  private static final FieldFinder ENCLOSING_INSTANCES =
      new FieldFinder(field -> field.isSynthetic() && field.getName().startsWith("this$"));

  private static final class FieldFinder extends ClassValue<Optional<Field>> {
    private final Predicate<Field> filter;

    FieldFinder(Predicate<Field> filter) {
      this.filter = filter;
    }

    @Override
    protected Optional<Field> computeValue(Class<?> type) {
      return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
          .flatMap(declaring -> Stream.of(declaring.getDeclaredFields()))
          .filter(filter)
          .filter(Field::trySetAccessible)
          .findFirst();
    }

    @Nullable Object readField(Object target) {
      Field field = get(target.getClass()).orElse(null);
      try {
        return field == null ? null : field.get(target);
      } catch (IllegalAccessException inaccessible) {
        return null;
      }
    }
  }

  private Wrappers() {}

  /** Returns the object that was submitted, which is {@code function} unless a context wraps it. */
  static Object unwrapFunction(Object function) {
    return unwrapAll(function, CONTEXT_PREFIXES);
  }

  /** Returns the innermost task of a scheduled job, or the Guava service that the task runs. */
  static Object unwrapJob(Object job) {
    return findGuavaService(unwrapAll(job, JOB_PREFIXES));
  }

  /** As {@link #unwrapJob}, but only for the task of a Guava service. */
  static Object unwrapGuavaService(Object task) {
    return task.getClass().getName().startsWith(GUAVA_SERVICE_PREFIX) ? unwrapJob(task) : task;
  }

  /** Returns the executor behind the JDK's delegating and delaying executors. */
  static Object unwrapExecutor(Object executor) {
    for (Class<?> type = executor.getClass(); type != null; type = type.getSuperclass()) {
      String field =
          switch (type.getName()) {
            case "java.util.concurrent.Executors$DelegatedExecutorService" -> "e";
            case "java.util.concurrent.CompletableFuture$DelayedExecutor" -> "executor";
            default -> "";
          };
      if (!field.isEmpty()) {
        return unwrapExecutor(
            Objects.requireNonNull(JdkInternals.readObject(type, field, executor)));
      }
    }
    return executor;
  }

  private static Object findGuavaService(Object task) {
    Object enclosing =
        task.getClass().getName().startsWith(GUAVA_SERVICE_PREFIX)
            ? ENCLOSING_INSTANCES.readField(task)
            : null;
    return enclosing == null ? task : findGuavaService(enclosing);
  }

  private static Object unwrapAll(Object function, String[] wrapperPrefixes) {
    Object delegate =
        CodeOwner.hasPrefix(function.getClass().getName(), wrapperPrefixes)
            ? DELEGATES.readField(function)
            : null;
    return delegate == null ? function : unwrapAll(delegate, wrapperPrefixes);
  }
}
