package io.raceproof.protocol.wire;

import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.EventCodec;
import java.nio.ByteBuffer;

/**
 * The bytes of a {@link Frame}. Type codes from 32 are left to the messages between collectors.
 *
 * <pre>
 * 0  length of everything from offset 4 (int32)
 * 4  type code
 * 5  fields; a hello starts with the protocol version
 * </pre>
 */
public final class FrameCodec {
  public static final int PROTOCOL_VERSION = 1;
  public static final int LENGTH_BYTES = Integer.BYTES;
  public static final int MAX_BODY_BYTES = Batch.MAX_BYTES + 16;

  private static final int HELLO = 1;
  private static final int WELCOME = 2;
  private static final int CLOCK_PROBE = 3;
  private static final int CLOCK_REPLY = 4;
  private static final int BATCH_DATA = 5;
  private static final int ACK = 6;
  private static final int REFUSED = 7;
  private static final int SAMPLING = 8;
  private static final int REJECTED = 9;
  private static final int FLOW_CONTROL = 10;
  private static final int CREDIT_REQUEST = 11;
  private static final int CREDIT = 12;

  private FrameCodec() {}

  /** Returns the frame with its length prefix. */
  public static ByteBuffer encodeFrame(Frame frame) {
    ByteWriter writer =
        new ByteWriter(32 + (frame instanceof Frame.BatchData data ? data.batch().length() : 0));
    writer.writeInt(0);
    writeBody(writer, frame);
    return ByteBuffer.wrap(writer.array(), 0, writer.length())
        .putInt(0, writer.length() - LENGTH_BYTES);
  }

  /**
   * Returns {@code length}, a frame's prefix, or throws {@link FormatException} if it is out of
   * range.
   */
  public static int checkLength(int length) {
    if (length < 1 || length > MAX_BODY_BYTES) {
      throw new FormatException(
          "frame length " + length + " is not between 1 and " + MAX_BODY_BYTES);
    }
    return length;
  }

  /** Decodes the bytes after the length prefix. */
  public static Frame decodeBody(ByteReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case HELLO -> readHello(reader);
      case WELCOME -> new Frame.Welcome(reader.readList(reader::readString));
      case CLOCK_PROBE -> new Frame.ClockProbe(reader.readLong());
      case CLOCK_REPLY ->
          new Frame.ClockReply(reader.readLong(), reader.readLong(), reader.readVarLong());
      case BATCH_DATA -> new Frame.BatchData(reader.readBytes());
      case ACK ->
          new Frame.Ack(reader.readVarLong(), reader.remaining() == 0 ? 0 : reader.readVarLong());
      case REFUSED ->
          new Frame.Refused(reader.readVarLong(), reader.readVarInt(), reader.readString());
      case SAMPLING -> readSampling(reader);
      case FLOW_CONTROL -> new Frame.FlowControl(reader.readBoolean(), reader.readVarInt());
      case CREDIT_REQUEST ->
          new Frame.CreditRequest(
              reader.readVarLong(),
              reader.readVarInt(),
              reader.readLong(),
              new Frame.Backlog(reader.readVarLong(), reader.readVarLong(), reader.readVarLong()),
              reader.readLong(),
              reader.readVarLong());
      case CREDIT -> new Frame.Credit(reader.readVarInt());
      case REJECTED -> new Frame.Rejected(reader.readString());
      default -> throw new FormatException("unknown frame type " + type);
    };
  }

  private static Frame.Hello readHello(ByteReader reader) {
    int version = reader.readByte();
    if (version != PROTOCOL_VERSION) {
      throw new FormatException(
          "protocol version " + version + " is not supported; expected " + PROTOCOL_VERSION);
    }
    return new Frame.Hello(
        EventCodec.readOrigin(reader),
        reader.readLong(),
        reader.readVarInt(),
        reader.readString(),
        reader.remaining() == 0 ? "" : reader.readString(),
        reader.remaining() > 0 && reader.readBoolean());
  }

  /** Decodes the fields that {@link #writeSampling} writes, or an earlier release's. */
  public static Frame.Sampling readSampling(ByteReader reader) {
    long pauseEndMicros = reader.readVarLong();
    reader.readVarLong();
    reader.readVarLong();
    return reader.remaining() == 0
        ? new Frame.Sampling(0, pauseEndMicros, 0, 0)
        : new Frame.Sampling(
            reader.readVarLong(), reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
  }

  /**
   * Earlier releases read only the first three fields: the end of the current pause, and the length
   * and period of slices within it, which these values disable.
   */
  public static void writeSampling(ByteWriter writer, Frame.Sampling sampling) {
    writer.writeVarLong(sampling.hasSlice() ? sampling.sliceStartMicros() : sampling.untilMicros());
    writer.writeVarLong(1);
    writer.writeVarLong(Integer.MAX_VALUE);
    writer.writeVarLong(sampling.fromMicros());
    writer.writeVarLong(sampling.untilMicros());
    writer.writeVarLong(sampling.sliceStartMicros());
    writer.writeVarLong(sampling.sliceEndMicros());
  }

  private static void writeBody(ByteWriter writer, Frame frame) {
    if (frame instanceof Frame.Hello hello) {
      writer.writeByte(HELLO);
      writer.writeByte(PROTOCOL_VERSION);
      EventCodec.writeOrigin(writer, hello.origin());
      writer.writeLong(hello.startMicros());
      writer.writeVarLong(hello.probePort());
      writer.writeString(hello.token());
      // Earlier releases ignore the rest of a hello.
      writer.writeString(hello.probeHost());
      writer.writeBoolean(hello.supportsCredits());
    } else if (frame instanceof Frame.Welcome welcome) {
      writer.writeByte(WELCOME);
      writer.writeList(welcome.collectorAddresses(), writer::writeString);
    } else if (frame instanceof Frame.ClockProbe probe) {
      writer.writeByte(CLOCK_PROBE);
      writer.writeLong(probe.sentLocalMicros());
    } else if (frame instanceof Frame.ClockReply reply) {
      writer.writeByte(CLOCK_REPLY);
      writer.writeLong(reply.sentLocalMicros());
      writer.writeLong(reply.collectorMicros());
      writer.writeVarLong(reply.spreadMicros());
    } else if (frame instanceof Frame.BatchData data) {
      writer.writeByte(BATCH_DATA);
      writer.writeBytes(data.batch());
    } else if (frame instanceof Frame.Ack ack) {
      writer.writeByte(ACK);
      writer.writeVarLong(ack.sequence());
      // Earlier releases ignore the rest.
      writer.writeVarLong(ack.collectorMicros());
    } else if (frame instanceof Frame.Refused refused) {
      writer.writeByte(REFUSED);
      writer.writeVarLong(refused.sequence());
      writer.writeVarLong(refused.retryAfterMillis());
      writer.writeString(refused.reason());
    } else if (frame instanceof Frame.Sampling sampling) {
      writer.writeByte(SAMPLING);
      writeSampling(writer, sampling);
    } else if (frame instanceof Frame.FlowControl control) {
      writer.writeByte(FLOW_CONTROL);
      writer.writeBoolean(control.creditsRequired());
      writer.writeVarLong(control.batchIntervalMillis());
    } else if (frame instanceof Frame.CreditRequest request) {
      writer.writeByte(CREDIT_REQUEST);
      writer.writeVarLong(request.creditCount());
      writer.writeVarLong(request.requestedBytes());
      writer.writeLong(request.oldestMicros());
      writer.writeVarLong(request.backlog().timelyBytes());
      writer.writeVarLong(request.backlog().lateBytes());
      writer.writeVarLong(request.backlog().capacityBytes());
      writer.writeLong(request.latestMicros());
      writer.writeVarLong(request.emittedEventCount());
    } else if (frame instanceof Frame.Credit credit) {
      writer.writeByte(CREDIT);
      writer.writeVarLong(credit.byteCount());
    } else {
      writer.writeByte(REJECTED);
      writer.writeString(((Frame.Rejected) frame).reason());
    }
  }
}
