package io.raceproof.emitter;

import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.wire.Frame;
import io.raceproof.protocol.wire.FrameCodec;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Transport} on blocking JDK sockets, with one writer and one reader thread for the
 * connection. Its methods are confined to the emitter's thread.
 */
final class SocketTransport implements Transport, AutoCloseable {
  private final long emitterId;
  private final Credentials credentials;
  private final HybridClock clock;
  private final Consumer<Consumer<EmitterSession>> sessionExecutor;
  private volatile @Nullable ProbeListener probeListener;
  private final Set<String> unresolvedAddresses = new HashSet<>();
  private @Nullable Connection current;
  private String lastRejection = "";

  /** {@code sessionExecutor} runs an action on the emitter's thread. */
  SocketTransport(
      long emitterId,
      Credentials credentials,
      HybridClock clock,
      Consumer<Consumer<EmitterSession>> sessionExecutor) {
    this.emitterId = emitterId;
    this.credentials = credentials;
    this.clock = clock;
    this.sessionExecutor = sessionExecutor;
  }

  @Override
  public void openConnection(String address, int connectTimeoutMillis) {
    current = new Connection(address, connectTimeoutMillis);
    current.writerThread.start();
  }

  @Override
  public void sendFrame(Frame frame) {
    Objects.requireNonNull(current).frames.add(frame);
  }

  @Override
  public void closeConnection() {
    if (current != null) {
      closeQuietly(current.socket);
      current.writerThread.interrupt();
      current = null;
    }
  }

  @Override
  public int getProbePort() {
    ProbeListener listener = probeListener;
    return listener == null ? 0 : listener.getPort();
  }

  @Override
  public String getProbeHost() {
    ProbeListener listener = probeListener;
    return listener == null ? "" : listener.getHost();
  }

  @Override
  public void close() {
    closeConnection();
    closeQuietly(probeListener);
  }

  /** Listens on the address that collectors see. */
  private synchronized void openProbeListener(InetAddress localAddress) throws IOException {
    if (probeListener == null) {
      probeListener = new ProbeListener(emitterId, localAddress);
    }
  }

  private void reportRejection(String address, String reason) {
    if (!reason.equals(lastRejection)) {
      lastRejection = reason;
      // The agent must not initialize the application's logging framework.
      System.err.println("raceproof: collector " + address + " rejected this emitter: " + reason);
    }
  }

  static void closeQuietly(@Nullable Closeable resource) {
    try {
      if (resource != null) {
        resource.close();
      }
    } catch (IOException ignored) {
      // The descriptor is released either way.
    }
  }

  private final class Connection {
    final Socket socket = new Socket(Proxy.NO_PROXY);
    final BlockingQueue<Frame> frames = new LinkedBlockingQueue<>();
    final Thread writerThread = Emitter.createThread("writer", this::writeFrames);
    final String address;
    final int connectTimeoutMillis;

    Connection(String address, int connectTimeoutMillis) {
      this.address = address;
      this.connectTimeoutMillis = connectTimeoutMillis;
    }

    private void writeFrames() {
      try {
        int separatorIndex = address.lastIndexOf(':');
        String host = address.substring(0, separatorIndex);
        socket.connect(
            new InetSocketAddress(
                HostResolver.resolveHost(host),
                Integer.parseInt(address.substring(separatorIndex + 1))),
            connectTimeoutMillis);
        socket.setTcpNoDelay(true);
        openProbeListener(socket.getLocalAddress());
        Socket secured = credentials.secureSocket(socket, host);
        Emitter.createThread("reader", () -> readFrames(secured)).start();
        OutputStream output = secured.getOutputStream();
        while (true) {
          Frame frame = frames.take();
          // Time spent in the queue is no part of a probe's round trip.
          ByteBuffer encoded =
              FrameCodec.encodeFrame(
                  frame instanceof Frame.ClockProbe
                      ? new Frame.ClockProbe(clock.readLocalMicros())
                      : frame);
          output.write(encoded.array(), encoded.arrayOffset(), encoded.limit());
        }
      } catch (IOException | InterruptedException | RuntimeException | Error e) {
        reportFailure(e);
      }
    }

    private void readFrames(Socket secured) {
      try {
        DataInputStream input =
            new DataInputStream(new BufferedInputStream(secured.getInputStream()));
        while (true) {
          byte[] body = input.readNBytes(FrameCodec.checkLength(input.readInt()));
          long receivedMicros = clock.readLocalMicros();
          Frame frame = FrameCodec.decodeBody(new ByteReader(body, 0, body.length));
          notifySession(
              session -> {
                if (frame instanceof Frame.Rejected rejected) {
                  reportRejection(address, rejected.reason());
                }
                session.handleFrame(frame, receivedMicros);
              });
        }
      } catch (IOException | RuntimeException | Error e) {
        reportFailure(e);
      }
    }

    private void reportFailure(Throwable failure) {
      try {
        notifySession(
            session -> {
              if (failure instanceof SSLHandshakeException || failure instanceof FormatException) {
                reportRejection(address, failure.toString());
              } else if (failure instanceof UnknownHostException
                  && unresolvedAddresses.add(address)) {
                System.err.println("raceproof-agent: cannot resolve the collector " + address);
              }
              session.handleDisconnect();
            });
      } catch (OutOfMemoryError ignored) {
        // The session's own timeout replaces the connection.
      }
    }

    private void notifySession(Consumer<EmitterSession> action) {
      sessionExecutor.accept(
          session -> {
            if (equals(current)) {
              action.accept(session);
            }
          });
    }
  }
}
