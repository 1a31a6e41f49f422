package io.raceproof.agent.hook.jdbc;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/** One intercepted call to a driver's object. */
final class DriverCall {
  private final Object target;
  private final Method method;
  private final Object[] arguments;

  DriverCall(Object target, Method method, Object[] arguments) {
    this.target = target;
    this.method = method;
    this.arguments = arguments;
  }

  String getName() {
    return method.getName();
  }

  boolean isDeclaredBy(Class<?> type) {
    return method.getDeclaringClass() == type;
  }

  /** Returns null if the method has no parameter at {@code index}. */
  @Nullable Object getArgument(int index) {
    return index < arguments.length ? arguments[index] : null;
  }

  /** Calls the driver, and throws what it throws. */
  @Nullable Object invokeDriver() throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }
}
