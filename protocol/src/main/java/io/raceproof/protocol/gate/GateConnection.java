package io.raceproof.protocol.gate;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Operation;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The loopback connection between an agent in replay mode and its sandbox's host. The agent sends
 * requests; the host sends at most one reply to each, in any order and at any later time.
 *
 * <pre>
 * frame: length (4 bytes) | request id (8) | message or reply (length bytes)
 * </pre>
 *
 * <p>One thread reads; any thread may write.
 */
public final class GateConnection {
  private final DataInputStream input;
  private final DataOutputStream output;

  public record Request(long id, AgentMessage message) {}

  public record Reply(long requestId, Bytes content) {}

  public GateConnection(Socket socket) throws IOException {
    this(socket.getInputStream(), socket.getOutputStream());
    socket.setTcpNoDelay(true);
  }

  public GateConnection(InputStream input, OutputStream output) {
    this.input = new DataInputStream(new BufferedInputStream(input));
    this.output = new DataOutputStream(new BufferedOutputStream(output));
  }

  /** Whether the next frame has begun to arrive. */
  public boolean hasInput() throws IOException {
    return input.available() > 0;
  }

  /** Encodes a reply that is one number. */
  public static Bytes encodeNumber(long value) {
    return Bytes.wrap(ByteBuffer.allocate(Long.BYTES).putLong(value).array());
  }

  public static long decodeNumber(Bytes reply) {
    return new ByteReader(reply).readLong();
  }

  public static Bytes encodeOperation(@Nullable Operation pending) {
    ByteWriter writer = new ByteWriter(256);
    if (pending != null) {
      AgentMessageCodec.writePending(pending, writer);
    }
    return writer.toBytes();
  }

  public static @Nullable Operation decodeOperation(Bytes reply) {
    return reply.isEmpty() ? null : AgentMessageCodec.readPending(new ByteReader(reply));
  }

  public void writeRequest(long id, AgentMessage message) throws IOException {
    ByteWriter writer = new ByteWriter(256);
    AgentMessageCodec.writeMessage(message, writer);
    writeFrame(id, writer.toBytes());
  }

  public Request readRequest() throws IOException {
    Reply frame = readReply();
    return new Request(
        frame.requestId(), AgentMessageCodec.readMessage(new ByteReader(frame.content())));
  }

  public void writeReply(long requestId, Bytes content) throws IOException {
    writeFrame(requestId, content);
  }

  public Reply readReply() throws IOException {
    int length = input.readInt();
    long requestId = input.readLong();
    byte[] content = input.readNBytes(Math.max(length, 0));
    if (content.length != length) {
      throw new EOFException("expected a frame of " + length + " bytes, found " + content.length);
    }
    return new Reply(requestId, Bytes.wrap(content));
  }

  private synchronized void writeFrame(long id, Bytes content) throws IOException {
    output.writeInt(content.length());
    output.writeLong(id);
    output.write(content.unwrap());
    output.flush();
  }
}
