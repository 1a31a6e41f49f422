package io.raceproof.agent.hook.redisson;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.List;
import org.redisson.connection.ConnectionManager;
import org.redisson.connection.MasterSlaveEntry;

/** The method that returns a slot's servers. Some versions have only one of its two names. */
final class SlotLookup {
  static final MethodHandle GET_ENTRY = findMethod();

  private SlotLookup() {}

  private static MethodHandle findMethod() {
    LinkageError failure = new LinkageError("no member ConnectionManager.getEntry");
    for (String name : List.of("getEntry", "getWriteEntry")) {
      try {
        return MethodHandles.lookup()
            .findVirtual(
                ConnectionManager.class,
                name,
                MethodType.methodType(MasterSlaveEntry.class, int.class));
      } catch (ReflectiveOperationException e) {
        failure.addSuppressed(e);
      }
    }
    throw failure;
  }
}
