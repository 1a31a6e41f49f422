package io.raceproof.agent.hook.socket;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.util.JdkInternals;
import io.raceproof.agent.util.Reflection;
import io.raceproof.agent.util.WeakIdentityMap;
import java.io.FileDescriptor;
import java.lang.reflect.Method;
import java.util.function.Consumer;

/** The open native sockets of Netty, which the exit ends by their numbers. Thread-safe. */
final class EpollSockets {
  private static final WeakIdentityMap<Object, Integer> DESCRIPTORS = new WeakIdentityMap<>();

  private EpollSockets() {}

  static void closeAtExit(Object socket, Consumer<FileDescriptor> action) {
    DESCRIPTORS.put(socket, (Integer) Reflection.requireProperty(socket, "intValue"));
    AgentRuntime.getBackend().closeAtExit(socket, open -> runIfOpen(open, action));
  }

  /** Must precede the close, after which the descriptor's number may name another file. */
  static void removeSocket(Object socket) {
    synchronized (socket) {
      DESCRIPTORS.remove(socket);
    }
  }

  private static void runIfOpen(Object socket, Consumer<FileDescriptor> action) {
    Method factory = JdkInternals.findMethod("sun.nio.ch.IOUtil", "newFD", int.class);
    synchronized (socket) {
      Integer number = DESCRIPTORS.get(socket);
      if (number != null && (boolean) Reflection.requireProperty(socket, "isOpen")) {
        action.accept((FileDescriptor) JdkInternals.invokeMethod(factory, null, number));
      }
    }
  }
}
