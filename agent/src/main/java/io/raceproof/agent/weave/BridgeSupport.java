package io.raceproof.agent.weave;

import java.util.Objects;

/** The entry points of generated bridge classes. Thread-safe once the weaver is installed. */
public final class BridgeSupport {
  private static InstalledHook[] hooks = {};

  private BridgeSupport() {}

  static void setHooks(InstalledHook[] installedHooks) {
    hooks = installedHooks;
  }

  public static boolean isEnabled(int hookId) {
    return hooks[hookId].isEnabled();
  }

  public static void injectHelpers(Class<?> bridge, int hookId) {
    hooks[hookId].injectHelpers(bridge.getClassLoader());
  }

  public static void handleFailure(Throwable failure, int hookId) throws Throwable {
    if (failure instanceof HostException) {
      throw Objects.requireNonNull(failure.getCause());
    }
    hooks[hookId].reportFailure(failure);
  }
}
