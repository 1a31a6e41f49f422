package io.raceproof.sandbox.router;

import io.raceproof.protocol.concurrent.DaemonThreads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread that waits for all listeners and idle connections of a sandbox, so that the quiescence
 * detector reads no thread for each of them. It runs until its process exits. Thread-safe.
 */
public final class EventLoop {
  private static final Logger LOGGER = LoggerFactory.getLogger(EventLoop.class);
  private static final int BACKLOG = 1024;

  private final Selector selector = Selector.open();
  private final Executor threads;
  private final Thread loopThread;

  /** Takes over an accepted connection, which is in blocking mode. An exception closes it. */
  public interface ConnectionHandler {
    void acceptConnection(SocketChannel channel) throws IOException;
  }

  /** {@code threads} run the work that may block. */
  public EventLoop(Executor threads) throws IOException {
    this.threads = threads;
    loopThread = DaemonThreads.createThread("sandbox-events", this::dispatchEvents);
    loopThread.start();
  }

  public Executor getThreads() {
    return threads;
  }

  /** Starts accepting connections on a free loopback port, and returns that port. */
  public int startServer(ConnectionHandler handler) throws IOException {
    ServerSocketChannel listener = ServerSocketChannel.open();
    listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), BACKLOG);
    listener.configureBlocking(false);
    awaitConnection(listener, handler);
    return listener.socket().getLocalPort();
  }

  /** Runs {@code action} once on the loop's thread, when {@code channel} is ready. */
  void awaitReadiness(SelectableChannel channel, int operation, Runnable action)
      throws IOException {
    channel.register(selector, operation, action);
    applyChanges();
  }

  /** A registration, and the closing of a registered channel, wait for the next selection. */
  @SuppressWarnings("ReferenceEquality")
  void applyChanges() {
    if (Thread.currentThread() != loopThread) {
      selector.wakeup();
    }
  }

  private void awaitConnection(ServerSocketChannel listener, ConnectionHandler handler)
      throws IOException {
    awaitReadiness(
        listener,
        SelectionKey.OP_ACCEPT,
        () -> {
          try {
            SocketChannel channel = listener.accept();
            if (channel != null) {
              threads.execute(() -> acceptConnection(channel, handler));
            }
            awaitConnection(listener, handler);
          } catch (IOException e) {
            throw new UncheckedIOException("cannot accept on " + listener, e);
          }
        });
  }

  private void acceptConnection(SocketChannel channel, ConnectionHandler handler) {
    try {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      handler.acceptConnection(channel);
    } catch (IOException e) {
      LOGGER.debug("a sandbox connection ended", e);
      closeChannel(channel);
    } catch (RuntimeException e) {
      closeChannel(channel);
      throw e;
    }
  }

  void closeChannel(SocketChannel channel) {
    try {
      channel.close();
    } catch (IOException e) {
      LOGGER.debug("cannot close a sandbox connection", e);
    }
    applyChanges();
  }

  private void dispatchEvents() {
    try {
      while (true) {
        selector.select();
        for (var keys = selector.selectedKeys().iterator(); keys.hasNext(); keys.remove()) {
          dispatchEvent(keys.next());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void dispatchEvent(SelectionKey key) {
    try {
      key.interestOps(0);
      ((Runnable) key.attachment()).run();
    } catch (CancelledKeyException e) {
      LOGGER.debug("a sandbox connection was closed", e);
    } catch (RuntimeException e) {
      LOGGER.warn("cannot serve " + key.channel(), e);
    }
  }
}
