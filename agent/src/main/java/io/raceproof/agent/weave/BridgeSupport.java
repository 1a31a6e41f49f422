package io.raceproof.agent.weave;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The entry points of generated bridge classes. Thread-safe once the weaver is installed. */
public final class BridgeSupport {
  /** See {@link Advice.Instead}. */
  public static final Object NULL_RESULT = new Object();

  private static InstalledHook[] hooks = {};

  /** While it is false, advice calls read no per-hook state. */
  private static volatile boolean anyHookDisabled;

  private BridgeSupport() {}

  static void markHookDisabled() {
    anyHookDisabled = true;
  }

  static void setHooks(InstalledHook[] installedHooks) {
    hooks = installedHooks;
  }

  public static boolean isEnabled(Class<?> bridge, int hookId) {
    return !anyHookDisabled || hooks[hookId].isEnabled(bridge.getClassLoader());
  }

  public static void injectHelpers(Class<?> bridge, int hookId) {
    hooks[hookId].injectHelpers(bridge.getClassLoader());
  }

  public static void handleFailure(Throwable failure, Class<?> bridge, int hookId)
      throws Throwable {
    if (failure instanceof HostException) {
      throw Objects.requireNonNull(failure.getCause());
    }
    hooks[hookId].reportFailure(bridge.getClassLoader(), failure);
  }

  public static @Nullable Object unmaskNull(Object result) {
    return result == NULL_RESULT ? null : result;
  }
}
