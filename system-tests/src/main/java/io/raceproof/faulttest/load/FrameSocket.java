package io.raceproof.faulttest.load;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.wire.Frame;
import io.raceproof.protocol.wire.FrameCodec;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;

/** A connection that carries frames. One thread reads it, and any thread may write. */
final class FrameSocket implements Closeable {
  private final Socket socket;
  private final Socket transport;
  private final DataInputStream input;

  /** {@code transport} is the TCP socket under {@code socket}, which closes without blocking. */
  FrameSocket(Socket socket, Socket transport) throws IOException {
    this.socket = socket;
    this.transport = transport;
    transport.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  Frame readFrame() throws IOException {
    byte[] body = new byte[FrameCodec.checkLength(input.readInt())];
    input.readFully(body);
    return FrameCodec.decodeBody(new ByteReader(body, 0, body.length));
  }

  synchronized void writeFrame(Frame frame) throws IOException {
    ByteBuffer encoded = FrameCodec.encodeFrame(frame);
    socket.getOutputStream().write(encoded.array(), encoded.arrayOffset(), encoded.limit());
  }

  @Override
  public void close() throws IOException {
    transport.close();
  }
}
