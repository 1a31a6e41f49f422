package io.raceproof.agent.hook.socket;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import io.raceproof.emitter.Emitter;
import java.io.Closeable;
import java.io.IOException;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLSocket;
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

  /** Unlike a close, a shutdown reaches the peer without waiting for a selector's thread. */
  @Before(
      type = CHANNEL,
      method = {"connect(", "blockingConnect("})
  static void addChannel(@This SocketChannel channel) {
    if (!Emitter.isEmitterThread()) {
      AgentRuntime.getBackend().closeAtExit(channel, SocketAdvice::endChannel);
    }
  }

  @Before(type = "java.net.Socket", method = "connect(Ljava/net/SocketAddress;I)")
  static void addSocket(@This Socket socket) {
    if (!Emitter.isEmitterThread()) {
      AgentRuntime.getBackend().closeAtExit(socket, SocketAdvice::endSocket);
    }
  }

  @Before(
      type = {SERVER_CHANNEL, "java.net.ServerSocket"},
      method = "bind(Ljava/net/SocketAddress;I)")
  static void addListener(@This Closeable listener) {
    if (!Emitter.isEmitterThread()) {
      AgentRuntime.getBackend().closeAtExit(listener, Closeable::close);
    }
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
      method = {"write(", "blockingWriteFully(", "accept(", "blockingAccept("})
  static void endWriteOrAccept(@Thrown @Nullable Throwable failure) {
    if (failure != null) {
      blockIfExiting();
    }
  }

  /** With a linger time of 0, the halt would send a reset instead of an end of stream. */
  private static void endChannel(SocketChannel channel) throws IOException {
    if (channel.getOption(StandardSocketOptions.SO_LINGER) == 0) {
      channel.close();
    } else {
      channel.shutdownOutput();
    }
  }

  /** As {@link #endChannel}. The close of a TLS socket would signal an orderly end first. */
  private static void endSocket(Socket socket) throws IOException {
    if (socket.getSoLinger() != 0) {
      socket.shutdownOutput();
    } else if (!(socket instanceof SSLSocket)) {
      socket.close();
    }
  }

  private static void blockIfExiting() {
    if (!Emitter.isEmitterThread()) {
      AgentRuntime.getBackend().blockIfExiting();
    }
  }
}
