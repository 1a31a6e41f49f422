package io.raceproof.agent.replay;

import java.lang.instrument.Instrumentation;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.RunnableScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/** Reflective access to the JDK members that replay mode needs. A missing one is an error. */
final class JdkInternals {
  private JdkInternals() {}

  static void openPackages(Instrumentation instrumentation) {
    Set<Module> agent = Set.of(JdkInternals.class.getModule());
    for (Module module : ModuleLayer.boot().modules()) {
      for (String name : List.of("java.util.concurrent", "jdk.internal.net.http", "sun.nio.ch")) {
        if (module.getPackages().contains(name)) {
          instrumentation.redefineModule(
              module, agent, Map.of(), Map.of(name, agent), Set.of(), Map.of());
        }
      }
    }
  }

  static Method findMethod(String className, String name, Class<?>... parameterTypes) {
    try {
      Method method = Class.forName(className).getDeclaredMethod(name, parameterTypes);
      method.setAccessible(true);
      return method;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this JDK has no method " + className + "." + name, e);
    }
  }

  static Object invokeMethod(Method method, @Nullable Object target, Object... arguments) {
    try {
      return method.invoke(target, arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(method + " failed", e);
    }
  }

  /** Makes {@code task} due and queues it in {@code executor}, which created it. */
  static void runTaskNow(ScheduledThreadPoolExecutor executor, RunnableScheduledFuture<?> task) {
    try {
      findField(task, "time").setLong(task, System.nanoTime());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot set the trigger time of " + task, e);
    }
    executor.getQueue().add(task);
    invokeMethod(findMethod(ThreadPoolExecutor.class.getName(), "ensurePrestart"), executor);
  }

  /** Returns a field that the class of {@code instance} declares. */
  static Field findField(Object instance, String name) throws NoSuchFieldException {
    Field field = instance.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
