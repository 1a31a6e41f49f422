package io.raceproof.agent.hook.jdbc;

import static java.util.Objects.requireNonNullElse;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The handler of a proxy that has all public interfaces of a driver's object. */
abstract class Delegate implements InvocationHandler {
  private static final Object[] NO_ARGUMENTS = {};
  private static final Map<Class<?>, Class<?>[]> INTERFACES = new ConcurrentHashMap<>();
  private final Object target;

  Delegate(Object target) {
    this.target = target;
  }

  final Object createProxy() {
    return Proxy.newProxyInstance(
        target.getClass().getClassLoader(),
        INTERFACES.computeIfAbsent(target.getClass(), Delegate::listInterfaces),
        this);
  }

  @Override
  public final @Nullable Object invoke(
      Object proxy, Method method, Object @Nullable [] optionalArguments) throws Throwable {
    Object[] arguments = requireNonNullElse(optionalArguments, NO_ARGUMENTS);
    if (method.getName().equals("equals")) {
      return proxy == arguments[0];
    }
    if (method.getName().equals("unwrap")
        && arguments[0] instanceof Class<?> type
        && type.isInstance(proxy)) {
      return proxy;
    }
    return handleCall(proxy, new DriverCall(target, method, arguments));
  }

  abstract @Nullable Object handleCall(Object proxy, DriverCall call) throws Throwable;

  private static Class<?>[] listInterfaces(Class<?> type) {
    return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
        .flatMap(superclass -> Stream.of(superclass.getInterfaces()))
        .filter(candidate -> Modifier.isPublic(candidate.getModifiers()))
        .distinct()
        .toArray(Class<?>[]::new);
  }
}
