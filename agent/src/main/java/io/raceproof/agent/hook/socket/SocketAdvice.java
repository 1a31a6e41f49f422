package io.raceproof.agent.hook.socket;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Backend.Closer;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import io.raceproof.emitter.Emitter;
import org.jspecify.annotations.Nullable;

/**
 * Shows a service's peers at the start of the exit wait what the halt would show them: listeners
 * refuse connections, and outgoing connections end. So no queue hands out a message that nothing
 * will handle, whatever the client library. The service's threads block before they can notice.
 */
final class SocketAdvice {
  private static final String SOCKET = "sun.nio.ch.NioSocketImpl";
  private static final String CHANNEL = "sun.nio.ch.SocketChannelImpl";
  private static final String SERVER_CHANNEL = "sun.nio.ch.ServerSocketChannelImpl";

  private SocketAdvice() {}

  @Before(
      type = CHANNEL,
      method = {"connect(", "blockingConnect("})
  static void addChannel(@This Object channel) {
    closeAtExit(channel, SocketDescriptors::endConnection);
  }

  @Before(type = SOCKET, method = "connect(Ljava/net/SocketAddress;I)")
  static void addSocket(@This Object socket) {
    closeAtExit(socket, SocketDescriptors::endConnection);
  }

  @Before(
      type = {SERVER_CHANNEL, SOCKET},
      method = {"bind(Ljava/net/SocketAddress;I)", "listen("})
  static void addListener(@This Object listener) {
    closeAtExit(listener, SocketDescriptors::endListener);
  }

  /** A reply that is already on its way still completes its command. */
  @After(
      type = {SOCKET, CHANNEL},
      method = {"read([BII)", "read(Ljava/nio/ByteBuffer;)", "blockingRead("})
  static void endRead(@Return int count, @Thrown @Nullable Throwable failure) {
    endScatteringRead(count, failure);
  }

  @After(type = CHANNEL, method = "read([Ljava/nio/ByteBuffer;II)")
  static void endScatteringRead(@Return long count, @Thrown @Nullable Throwable failure) {
    if (count < 0 || failure != null) {
      blockIfExiting();
    }
  }

  @After(
      type = {SOCKET, CHANNEL, SERVER_CHANNEL},
      method = {
        "write(",
        "blockingWriteFully(",
        "accept(",
        "blockingAccept(",
        "connect(",
        "blockingConnect(",
        "finishConnect(",
        "available(",
        "getOption(",
        "setOption(",
        "sendUrgentData(",
        "sendOutOfBandData("
      })
  static void endOperation(@Thrown @Nullable Throwable failure) {
    if (failure != null) {
      blockIfExiting();
    }
  }

  /** {@code sendfile} writes to a socket without calling any of its methods. */
  @After(type = "sun.nio.ch.FileChannelImpl", method = "transferTo(")
  static void endTransfer(@Thrown @Nullable Throwable failure) {
    endOperation(failure);
  }

  private static void closeAtExit(Object socket, Closer<Object> closer) {
    if (!Emitter.isEmitterThread()) {
      AgentRuntime.getBackend().closeAtExit(socket, closer);
    }
  }

  private static void blockIfExiting() {
    if (!Emitter.isEmitterThread()) {
      AgentRuntime.getBackend().blockIfExiting();
    }
  }
}
