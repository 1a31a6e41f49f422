package io.raceproof.agent.util;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Calls public getters of library classes that the agent is not compiled against. Thread-safe. */
public final class Reflection {
  private static final ClassValue<Map<String, Method>> GETTERS =
      new ClassValue<>() {
        @Override
        protected Map<String, Method> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  private Reflection() {}

  /**
   * Throws a {@link LinkageError}, which turns the calling hook off, if there is no such getter.
   */
  public static @Nullable Object invokeGetter(Object target, String name) {
    try {
      Map<String, Method> getters = GETTERS.get(target.getClass());
      Method getter = getters.get(name);
      if (getter == null) {
        getter = target.getClass().getMethod(name);
        getter.setAccessible(true);
        getters.put(name, getter);
      }
      return getter.invoke(target);
    } catch (InvocationTargetException failure) {
      throw new IllegalStateException(name + " failed", failure);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError(target.getClass().getName() + " has no method " + name, failure);
    }
  }

  /** As {@link #invokeGetter}, for a getter that never returns null. */
  public static Object requireProperty(Object target, String getterName) {
    return Objects.requireNonNull(invokeGetter(target, getterName), getterName);
  }
}
