package io.raceproof.agent.replay;

import io.raceproof.agent.util.AgentLog;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.concurrent.DaemonThreads;
import io.raceproof.protocol.gate.AgentMessage;
import io.raceproof.protocol.gate.GateConnection;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The agent's connection to its sandbox's host. The process halts when the connection ends, so that
 * it never outlives the sandbox. Thread-safe.
 */
final class HostClient {
  private final GateConnection connection;
  private final Map<Long, Consumer<Bytes>> replyHandlers = new ConcurrentHashMap<>();
  private final AtomicLong lastRequestId = new AtomicLong();

  HostClient(int gatePort) throws IOException {
    Socket socket = new Socket(Proxy.NO_PROXY);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), gatePort));
    connection = new GateConnection(socket);
    DaemonThreads.startThread("raceproof-gate", this::readReplies);
  }

  void sendMessage(AgentMessage message) {
    writeRequest(0, message);
  }

  /**
   * Returns the request's id. {@code replyHandler} runs on the reader thread and must not block.
   */
  long sendRequest(AgentMessage message, Consumer<Bytes> replyHandler) {
    long requestId = lastRequestId.incrementAndGet();
    replyHandlers.put(requestId, replyHandler);
    writeRequest(requestId, message);
    return requestId;
  }

  /** Blocks for the reply. An interrupt does not end the wait, and stays set. */
  Bytes awaitReply(AgentMessage message) {
    Bytes[] reply = {Bytes.EMPTY};
    Semaphore replied = new Semaphore(0);
    sendRequest(
        message,
        content -> {
          reply[0] = content;
          replied.release();
        });
    replied.acquireUninterruptibly();
    return reply[0];
  }

  /** Does nothing if the request has been answered. */
  void withdrawRequest(long requestId) {
    if (replyHandlers.remove(requestId) != null) {
      writeRequest(requestId, new AgentMessage.Withdrawn());
    }
  }

  private void writeRequest(long requestId, AgentMessage message) {
    try {
      connection.writeRequest(requestId, message);
    } catch (IOException e) {
      haltProcess(e);
    }
  }

  private static void haltProcess(IOException cause) {
    AgentLog.logWarning("halting because the connection to the sandbox failed: " + cause);
    Runtime.getRuntime().halt(1);
  }

  private void readReplies() {
    try {
      while (true) {
        GateConnection.Reply reply = connection.readReply();
        Consumer<Bytes> handler = replyHandlers.remove(reply.requestId());
        if (handler != null) {
          handler.accept(reply.content());
        }
      }
    } catch (IOException e) {
      haltProcess(e);
    }
  }
}
