package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.site.CodeOwner;
import io.raceproof.agent.weave.BridgeSupport;
import io.raceproof.agent.weave.HostException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One intercepted call to a driver's object. */
final class DriverCall {
  private static final String[] DRIVER_PREFIXES = {
    "org.postgresql.", "org.mariadb.jdbc.", "com.mysql."
  };
  private static final StackWalker WALKER = StackWalker.getInstance();

  private final Object target;
  private final Method method;
  private final Object[] arguments;

  /** Allocated first, because a failure to allocate it later would make the driver run again. */
  private final HostException hostException = new HostException();

  private Object[] driverArguments;
  private boolean returned;
  private @Nullable Object result;
  private @Nullable Throwable thrown;

  DriverCall(Object target, Method method, Object[] arguments) {
    this.target = target;
    this.method = method;
    this.arguments = arguments;
    driverArguments = arguments;
  }

  Object getTarget() {
    return target;
  }

  /** Whether the driver makes this call for its own purposes, such as reading metadata. */
  boolean isMadeByDriver() {
    return WALKER.walk(
        frames ->
            frames
                .filter(
                    frame ->
                        !frame.getClassName().startsWith("io.raceproof.")
                            && !frame.getMethodName().equals(getName())
                            && !frame.getMethodName().equals("invoke"))
                .limit(1)
                .anyMatch(caller -> CodeOwner.hasPrefix(caller.getClassName(), DRIVER_PREFIXES)));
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

  /**
   * Gives the driver {@code sql} as the first argument. {@link #getArgument} keeps the original.
   */
  void replaceSql(String sql) {
    driverArguments = arguments.clone();
    driverArguments[0] = sql;
  }

  /** Calls the driver unless it has already run, and throws what it throws. */
  @Nullable Object invokeDriver() throws Throwable {
    if (returned) {
      return result;
    }
    if (thrown != null) {
      throw thrown;
    }
    try {
      result = method.invoke(target, driverArguments);
      returned = true;
      return result;
    } catch (InvocationTargetException e) {
      thrown = e.getTargetException();
      throw thrown;
    } catch (VirtualMachineError e) {
      // Reflection may have run the driver, and then failed to box or wrap its outcome.
      thrown = e;
      throw e;
    }
  }

  /**
   * Returns the advice's result after a handler threw {@code failure}. The application gets the
   * driver's outcome, and the driver never runs twice.
   */
  @SuppressWarnings("ReferenceEquality")
  @Nullable Object recoverFrom(Throwable failure) {
    if (failure != thrown) {
      try {
        AgentRuntime.getBackend().reportFailure("jdbc", failure);
      } catch (RuntimeException | Error ignored) {
        // The bridge would answer it by calling the driver.
      }
    }
    if (thrown != null) {
      throw hostException.attachCause(thrown);
    }
    return returned ? Objects.requireNonNullElse(result, BridgeSupport.NULL_RESULT) : null;
  }
}
