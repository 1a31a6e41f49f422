package io.raceproof.agent.hook.socket;

import io.raceproof.agent.util.JdkInternals;
import java.io.FileDescriptor;
import java.lang.reflect.Method;
import java.net.SocketImpl;
import java.net.SocketOption;
import java.net.StandardSocketOptions;
import java.nio.channels.Channel;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Ends the JDK's sockets and channels in the kernel only. Their Java objects stay open, so a
 * service could notice only through a system call, after which {@link SocketAdvice} blocks it.
 */
final class SocketDescriptors {
  private static final String NET = "sun.nio.ch.Net";
  private static final int SHUT_RD = 0;
  private static final int SHUT_WR = 1;

  private SocketDescriptors() {}

  static void endConnection(Object socket) {
    runIfOpen(socket, SocketDescriptors::endConnectedSocket);
  }

  /** Sends what the halt would: a reset if {@code SO_LINGER} is 0, and else an end of stream. */
  static void endConnectedSocket(FileDescriptor descriptor) {
    if (getLingerSeconds(descriptor) == 0) {
      releaseSocket(descriptor);
    } else {
      shutDownSocket(descriptor, SHUT_WR);
    }
  }

  static void endListener(Object listener) {
    runIfOpen(listener, SocketDescriptors::releaseSocket);
  }

  /** The lock excludes a close, after which the descriptor's number may name another file. */
  private static void runIfOpen(Object socket, Consumer<FileDescriptor> action) {
    Class<?> type = socket.getClass();
    synchronized (Objects.requireNonNull(JdkInternals.readObject(type, "stateLock", socket))) {
      Class<?> owner = socket instanceof SocketImpl ? SocketImpl.class : type;
      if (isOpen(socket)
          && JdkInternals.readObject(owner, "fd", socket) instanceof FileDescriptor descriptor) {
        action.accept(descriptor);
      }
    }
  }

  private static boolean isOpen(Object socket) {
    return socket instanceof Channel channel
        ? channel.isOpen()
        : (boolean)
            JdkInternals.invokeMethod(
                JdkInternals.findMethod(socket.getClass().getName(), "isOpen"), socket);
  }

  private static int getLingerSeconds(FileDescriptor descriptor) {
    Method getter =
        JdkInternals.findMethod(NET, "getSocketOption", FileDescriptor.class, SocketOption.class);
    return (int)
        JdkInternals.invokeMethod(getter, null, descriptor, StandardSocketOptions.SO_LINGER);
  }

  /** Closes the socket with {@code dup2}, which keeps the descriptor's number allocated. */
  static void releaseSocket(FileDescriptor descriptor) {
    // A blocked read or accept would keep the socket open. The peer does not see this shutdown.
    shutDownSocket(descriptor, SHUT_RD);
    JdkInternals.invokeMethod(findPreClose(), null, descriptor);
  }

  private static Method findPreClose() {
    try {
      return JdkInternals.findMethod(
          "sun.nio.ch.UnixDispatcher", "preClose0", FileDescriptor.class);
    } catch (LinkageError olderJdk) {
      return JdkInternals.findMethod(
          "sun.nio.ch.FileDispatcherImpl", "preClose0", FileDescriptor.class);
    }
  }

  private static void shutDownSocket(FileDescriptor descriptor, int direction) {
    Method shutdown = JdkInternals.findMethod(NET, "shutdown", FileDescriptor.class, int.class);
    JdkInternals.invokeMethod(shutdown, null, descriptor, direction);
  }
}
