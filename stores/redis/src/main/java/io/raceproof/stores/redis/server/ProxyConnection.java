package io.raceproof.stores.redis.server;

import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.Resp;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * One service's connection to a {@link RedisProxy}, with its connection to the server. It never
 * blocks on either. Confined to the proxy's thread.
 */
final class ProxyConnection {
  private static final int INITIAL_BUFFER_BYTES = 4096;

  private final Endpoint client;
  private final Endpoint server;
  private final Rewriter rewriter;

  interface Rewriter {
    RedisCommand rewriteCommand(RedisCommand command) throws IOException;
  }

  private ProxyConnection(Endpoint client, Endpoint server, Rewriter rewriter) {
    this.client = client;
    this.server = server;
    this.rewriter = rewriter;
  }

  /** Attaches a new connection to the selection keys of both channels. */
  static void registerChannels(
      Selector selector, SocketChannel client, SocketChannel server, Rewriter rewriter)
      throws IOException {
    ProxyConnection connection =
        new ProxyConnection(
            new Endpoint(client, selector), new Endpoint(server, selector), rewriter);
    connection.client.key.attach(connection);
    connection.server.key.attach(connection);
  }

  /** Forwards what has arrived at {@code readyKey}. Closes both channels before it throws. */
  void transferBytes(SelectionKey readyKey) throws IOException {
    try {
      boolean open = (readyKey.equals(client.key) ? client : server).readAvailable();
      forwardCommands();
      if (server.input.position() > 0) {
        client.output.add(
            ByteBuffer.allocate(server.input.position()).put(server.input.flip()).flip());
        server.input.clear();
      }
      server.writePending();
      client.writePending();
      if (!open) {
        throw new EOFException("the peer closed the connection");
      }
    } catch (IOException | RuntimeException e) {
      client.channel.close();
      server.channel.close();
      throw e;
    }
  }

  private void forwardCommands() throws IOException {
    ByteBuffer buffer = client.input.flip();
    ByteArrayInputStream stream =
        new ByteArrayInputStream(buffer.array(), buffer.arrayOffset(), buffer.limit());
    while (buffer.hasRemaining()) {
      RedisCommand command;
      try {
        command = RedisCommand.fromValue(Resp.readValue(stream));
      } catch (EOFException incompleteCommand) {
        break;
      }
      buffer.position(buffer.limit() - stream.available());
      server.output.add(ByteBuffer.wrap(rewriter.rewriteCommand(command).toBytes().unwrap()));
    }
    buffer.compact();
  }

  private static final class Endpoint {
    final SocketChannel channel;
    final SelectionKey key;
    final Queue<ByteBuffer> output = new ArrayDeque<>();
    ByteBuffer input = ByteBuffer.allocate(INITIAL_BUFFER_BYTES);

    Endpoint(SocketChannel channel, Selector selector) throws IOException {
      this.channel = channel;
      key = channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
    }

    /** Returns false at the end of the stream. */
    boolean readAvailable() throws IOException {
      while (channel.read(input) >= 0) {
        if (input.hasRemaining()) {
          return true;
        }
        input = ByteBuffer.allocate(2 * input.capacity()).put(input.flip());
      }
      return false;
    }

    void writePending() throws IOException {
      while (!output.isEmpty()) {
        channel.write(output.element());
        if (output.element().hasRemaining()) {
          break;
        }
        output.remove();
      }
      key.interestOps(SelectionKey.OP_READ | (output.isEmpty() ? 0 : SelectionKey.OP_WRITE));
    }
  }
}
