package io.raceproof.agent.hook.socket;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.util.Reflection;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import org.jspecify.annotations.Nullable;

/** As {@link SocketAdvice}, for Netty's epoll transport and gRPC's relocated copy of it. */
final class EpollAdvice {
  private static final String CHANNEL = "*.netty.channel.epoll.AbstractEpollChannel";
  private static final String ERRORS = "*.netty.channel.unix.Errors";

  private EpollAdvice() {}

  @Before(type = CHANNEL, method = "doConnect(", optional = true)
  static void addConnection(@This Object channel) {
    if (channel.getClass().getName().endsWith("SocketChannel")) {
      EpollSockets.closeAtExit(
          Reflection.requireProperty(channel, "fd"), SocketDescriptors::endConnectedSocket);
    }
  }

  @Before(type = CHANNEL, method = "doBind(", optional = true)
  static void addListener(@This Object channel) {
    if (channel.getClass().getName().endsWith("ServerSocketChannel")) {
      EpollSockets.closeAtExit(
          Reflection.requireProperty(channel, "fd"), SocketDescriptors::releaseSocket);
    }
  }

  @Before(type = "*.netty.channel.unix.FileDescriptor", method = "close()", optional = true)
  static void beginClose(@This Object socket) {
    EpollSockets.removeSocket(socket);
  }

  /** Precedes the events for an end of stream. */
  @Before(type = CHANNEL + "$AbstractEpollUnsafe", method = "shutdownInput(", optional = true)
  static void endInput() {
    AgentRuntime.getBackend().blockIfExiting();
  }

  @Before(type = ERRORS, method = "newIOException(", optional = true)
  static void beginFailure() {
    AgentRuntime.getBackend().blockIfExiting();
  }

  @After(
      type = ERRORS,
      method = {"ioResult(", "handleConnectErrno(", "throwConnectException("},
      optional = true)
  static void endSystemCall(@Thrown @Nullable Throwable failure) {
    SocketAdvice.endOperation(failure);
  }
}
