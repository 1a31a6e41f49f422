package io.raceproof.sandbox.router;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A TCP connection that holds a thread only while a message is in transit. Its streams block;
 * between messages it waits in an {@link EventLoop}. One thread at a time reads, and one writes.
 */
public final class PolledConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(PolledConnection.class);

  private final EventLoop loop;
  private final SocketChannel channel;
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  /** An exception closes the connection. */
  public interface Action {
    void run() throws IOException;
  }

  public PolledConnection(EventLoop loop, SocketChannel channel) throws IOException {
    this.loop = loop;
    this.channel = channel;
    channel.configureBlocking(false);
  }

  /** Passes {@code action} to {@code executor} once the peer has sent data or closed its end. */
  public void awaitInput(Executor executor, Action action) throws IOException {
    loop.awaitReadiness(
        channel, SelectionKey.OP_READ, () -> executor.execute(() -> runAction(action)));
  }

  public void runAction(Action action) {
    try {
      action.run();
    } catch (IOException e) {
      LOGGER.debug("a sandbox connection ended", e);
      close();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  public void addCloseListener(Runnable listener) {
    var unused = closed.thenRun(listener);
  }

  public void close() {
    loop.closeChannel(channel);
    closed.complete(true);
  }

  public InputStream getInput() {
    return new InputStream() {
      @Override
      public int read() throws IOException {
        byte[] single = new byte[1];
        return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
      }

      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(target, offset, length);
        int byteCount;
        while ((byteCount = channel.read(buffer)) == 0 && length > 0) {
          blockUntilReady(SelectionKey.OP_READ);
        }
        return byteCount;
      }
    };
  }

  public OutputStream getOutput() {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
      }

      @Override
      public void write(byte[] source, int offset, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(source, offset, length);
        while (buffer.hasRemaining()) {
          if (channel.write(buffer) == 0) {
            blockUntilReady(SelectionKey.OP_WRITE);
          }
        }
      }
    };
  }

  private void blockUntilReady(int operation) throws IOException {
    try (Selector selector = Selector.open()) {
      channel.register(selector, operation);
      selector.select();
    }
  }
}
