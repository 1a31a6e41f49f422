package io.raceproof.emitter;

import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.concurrent.DaemonThreads;
import io.raceproof.protocol.wire.Frame;
import io.raceproof.protocol.wire.FrameCodec;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The collector's side of the data protocol on loopback, for tests and benchmarks of
 * instrumentation. It passes each batch once to a consumer and stores nothing. Thread-safe.
 */
public final class LoopbackCollector implements AutoCloseable {
  private final ServerSocket server = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
  private final HybridClock clock = HybridClock.createSystemClock();
  private final Set<BatchId> batchIds = ConcurrentHashMap.newKeySet();
  private final Consumer<Batch> consumer;

  public LoopbackCollector(Consumer<Batch> consumer) throws IOException {
    this.consumer = consumer;
    DaemonThreads.startThread("loopback-collector", this::acceptConnections);
  }

  public String getAddress() {
    return "127.0.0.1:" + server.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = server.accept();
        DaemonThreads.startThread("loopback-collector", () -> serveEmitter(socket));
      }
    } catch (IOException expected) {
      // The collector was closed.
    }
  }

  private void serveEmitter(Socket socket) {
    try (socket) {
      DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      while (true) {
        byte[] body = new byte[input.readInt()];
        input.readFully(body);
        ByteBuffer reply =
            FrameCodec.encodeFrame(
                answerFrame(FrameCodec.decodeBody(new ByteReader(Bytes.wrap(body)))));
        socket.getOutputStream().write(reply.array(), reply.arrayOffset(), reply.limit());
      }
    } catch (IOException expected) {
      // The emitter's process ended.
    }
  }

  private Frame answerFrame(Frame frame) {
    if (frame instanceof Frame.ClockProbe probe) {
      return new Frame.ClockReply(probe.sentLocalMicros(), clock.readMicros(), 0);
    }
    if (frame instanceof Frame.BatchData data) {
      Batch batch = Batch.decode(data.batch());
      if (batchIds.add(batch.header().id())) {
        consumer.accept(batch);
      }
      return new Frame.Ack(batch.header().id().sequence());
    }
    return new Frame.Welcome(List.of(getAddress()));
  }
}
