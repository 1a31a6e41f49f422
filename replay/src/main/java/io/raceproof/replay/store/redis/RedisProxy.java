package io.raceproof.replay.store.redis;

import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.concurrent.DaemonThreads;
import io.raceproof.protocol.redis.RedisCommand;
import io.raceproof.protocol.redis.RedisPoll;
import io.raceproof.protocol.redis.Resp;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;

/**
 * The loopback endpoint through which services reach the private server. Each command is replaced
 * by exactly one command, so replies pass through unparsed. Each connection has two threads.
 */
final class RedisProxy implements Closeable {
  private static final System.Logger LOGGER = System.getLogger(RedisProxy.class.getName());

  private final RedisServer server;
  private final CommandRewriter rewriter;
  private final ServerSocket listener;

  RedisProxy(RedisServer server, CommandRewriter rewriter) throws IOException {
    this.server = server;
    this.rewriter = rewriter;
    listener = new ServerSocket(0, 512, InetAddress.getLoopbackAddress());
    startThread(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  /** Stops accepting. Open connections end when the server does. */
  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections() throws IOException {
    while (true) {
      Socket client = listener.accept();
      startThread(() -> forwardCommands(client));
    }
  }

  private void forwardCommands(Socket client) throws IOException {
    try (client;
        SocketChannel upstream = server.openConnection()) {
      client.setTcpNoDelay(true);
      startThread(() -> forwardReplies(upstream, client));
      InputStream input = new BufferedInputStream(client.getInputStream());
      CommandRewriter.Session session = rewriter.openSession();
      while (true) {
        RedisCommand command =
            session.rewriteCommand(RedisCommand.fromValue(Resp.readValue(input)));
        RedisServer.sendCommand(upstream, command);
        RedisPoll poll = RedisPoll.parseCommand(command);
        if (poll != null && poll.timeoutIndex() >= 0) {
          server.expireBlockedPolls();
        }
      }
    }
  }

  private static void forwardReplies(SocketChannel upstream, Socket client) throws IOException {
    try (client) {
      Channels.newInputStream(upstream).transferTo(client.getOutputStream());
    }
  }

  private static void startThread(SocketTask task) {
    DaemonThreads.startThread(
        "redis-proxy",
        () -> {
          try {
            task.run();
          } catch (IOException | FormatException e) {
            LOGGER.log(System.Logger.Level.DEBUG, "a Redis proxy socket closed: {0}", e.toString());
          }
        });
  }

  private interface SocketTask {
    void run() throws IOException;
  }
}
