package io.raceproof.stores.redis.server;

import io.raceproof.protocol.concurrent.DaemonThreads;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisPoll;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;

/**
 * The loopback endpoint through which services reach the private server. Each command is replaced
 * by exactly one command, so replies pass through unparsed. One thread serves all connections,
 * because every thread in a sandbox adds to the cost of every step.
 */
final class RedisProxy implements Closeable {
  private static final System.Logger LOGGER = System.getLogger(RedisProxy.class.getName());
  private static final int BACKLOG = 512;

  /** Longer than the shortened timeout of a blocking poll. */
  private static final Duration POLL_EXPIRY_DELAY = Duration.ofMillis(5);

  private final RedisServer server;
  private final CommandRewriter rewriter;
  private final Selector selector = Selector.open();
  private final ServerSocketChannel listener = ServerSocketChannel.open();
  private boolean pollMayBeBlocked;
  private long lastPollNanos;

  RedisProxy(RedisServer server, CommandRewriter rewriter) throws IOException {
    this.server = server;
    this.rewriter = rewriter;
    listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), BACKLOG);
    listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
    DaemonThreads.startThread("redis-proxy", this::runEventLoop);
  }

  int getPort() {
    return listener.socket().getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    selector.wakeup();
  }

  private void runEventLoop() {
    try (selector) {
      while (listener.isOpen()) {
        selector.select(this::serveKey, pollMayBeBlocked ? POLL_EXPIRY_DELAY.toMillis() : 0);
        if (pollMayBeBlocked && System.nanoTime() - lastPollNanos >= POLL_EXPIRY_DELAY.toNanos()) {
          pollMayBeBlocked = false;
          server.expireBlockedPolls();
        }
      }
      for (SelectionKey key : selector.keys()) {
        key.channel().close();
      }
    } catch (IOException e) {
      LOGGER.log(System.Logger.Level.DEBUG, "the Redis proxy stopped: {0}", e.toString());
    }
  }

  private void serveKey(SelectionKey key) {
    try {
      if (key.attachment() instanceof ProxyConnection connection) {
        connection.transferBytes(key);
      } else {
        acceptConnection();
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.log(System.Logger.Level.DEBUG, "a Redis proxy socket closed: {0}", e.toString());
    }
  }

  private void acceptConnection() throws IOException {
    SocketChannel client = listener.accept();
    if (client != null) {
      client.setOption(StandardSocketOptions.TCP_NODELAY, true);
      CommandRewriter.Session session = rewriter.openSession();
      ProxyConnection.registerChannels(
          selector,
          client,
          server.openConnection(),
          command -> trackPoll(session.rewriteCommand(command)));
    }
  }

  private RedisCommand trackPoll(RedisCommand command) {
    RedisPoll poll = RedisPoll.parseCommand(command);
    if (poll != null && poll.timeoutIndex() >= 0) {
      pollMayBeBlocked = true;
      lastPollNanos = System.nanoTime();
    }
    return command;
  }
}
