package io.raceproof.agent.util;

import java.lang.instrument.Instrumentation;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reflective access to private members of the JDK. A missing one is an error. */
public final class JdkInternals {
  private JdkInternals() {}

  public static void openPackages(Instrumentation instrumentation, String... packageNames) {
    Set<Module> agent = Set.of(JdkInternals.class.getModule());
    for (Module module : ModuleLayer.boot().modules()) {
      for (String name : packageNames) {
        if (module.getPackages().contains(name)) {
          instrumentation.redefineModule(
              module, agent, Map.of(), Map.of(name, agent), Set.of(), Map.of());
        }
      }
    }
  }

  public static Method findMethod(String className, String name, Class<?>... parameterTypes) {
    try {
      Method method = Class.forName(className).getDeclaredMethod(name, parameterTypes);
      method.setAccessible(true);
      return method;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this JDK has no method " + className + "." + name, e);
    }
  }

  public static Object invokeMethod(Method method, @Nullable Object target, Object... arguments) {
    try {
      return method.invoke(target, arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(method + " failed", e);
    }
  }

  public static long readNumber(Class<?> owner, String fieldName, Object instance) {
    try {
      return findField(owner, fieldName).getLong(instance);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read " + owner.getName() + "." + fieldName, e);
    }
  }

  public static @Nullable Object readObject(Class<?> owner, String fieldName, Object instance) {
    try {
      return findField(owner, fieldName).get(instance);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read " + owner.getName() + "." + fieldName, e);
    }
  }

  public static void writeLong(Class<?> owner, String fieldName, Object instance, long value) {
    try {
      findField(owner, fieldName).setLong(instance, value);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot write " + owner.getName() + "." + fieldName, e);
    }
  }

  private static Field findField(Class<?> owner, String name) throws NoSuchFieldException {
    Field field = owner.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
