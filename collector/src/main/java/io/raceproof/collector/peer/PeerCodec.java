package io.raceproof.collector.peer;

import io.raceproof.analysis.window.BatchReceipt;
import io.raceproof.protocol.batch.BatchHeaderCodec;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.EventCodec;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.wire.Frame;
import io.raceproof.protocol.wire.FrameCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The bytes of a {@link PeerMessage}: a type code, then binary fields for the large or frequent
 * messages, and JSON for the others.
 */
public final class PeerCodec {
  private static final int FIRST_TYPE_CODE = 33;

  /** In order of type code. */
  private static final List<Class<? extends PeerMessage>> TYPES =
      List.of(
          PeerMessage.CopyRequest.class,
          PeerMessage.CopyReply.class,
          PeerMessage.CopiesLost.class,
          PeerMessage.MapUpdate.class,
          PeerMessage.ShuffleRequest.class,
          PeerMessage.ShuffleReply.class,
          PeerMessage.Progress.class,
          PeerMessage.CoverageRequest.class,
          PeerMessage.CoverageReply.class,
          PeerMessage.LookupRequest.class,
          PeerMessage.LookupReply.class,
          PeerMessage.Relayed.class,
          PeerMessage.StandbyRequest.class,
          PeerMessage.StandbyOffer.class,
          PeerMessage.LoadProbe.class,
          PeerMessage.LoadProbeReply.class,
          PeerMessage.ExamplesStored.class);

  private PeerCodec() {}

  /**
   * Writes the start of {@code message} and returns the rest, which the caller appends without
   * copying it twice.
   */
  public static Bytes writeMessage(ByteWriter writer, PeerMessage message) {
    writer.writeByte(FIRST_TYPE_CODE + TYPES.indexOf(message.getClass()));
    Bytes rest;
    if (message instanceof PeerMessage.CopyRequest request) {
      writer.writeVarLong(request.copyId());
      writer.writeLong(request.receivedMicros());
      rest = request.batch();
    } else if (message instanceof PeerMessage.ShuffleRequest request) {
      writer.writeVarLong(request.epoch());
      writer.writeVarLong(request.roundId());
      writer.writeList(
          request.receipts(),
          receipt -> {
            BatchHeaderCodec.writeHeader(writer, receipt.header());
            writer.writeLong(receipt.receivedMicros());
            writer.writeList(receipt.patternIds(), writer::writeLong);
          });
      rest = request.chunks();
    } else if (message instanceof PeerMessage.LoadProbe probe) {
      writer.writeLong(probe.sentMicros());
      rest = probe.payload();
    } else if (message instanceof PeerMessage.LoadProbeReply reply) {
      writer.writeLong(reply.sentMicros());
      writer.writeVarLong(reply.maxDelayMicros());
      writer.writeVarLong(reply.writtenBytesPerTick());
      writer.writeBytes(reply.payload());
      writer.writeVarLong(reply.cpuSharePermille());
      return Bytes.EMPTY;
    } else if (message instanceof PeerMessage.Relayed relayed) {
      writer.writeLong(relayed.sourceIncarnation());
      writer.writeLong(relayed.targetIncarnation());
      writer.writeBoolean(relayed.targetSilent());
      return writeMessage(writer, relayed.message());
    } else if (message instanceof PeerMessage.LookupReply reply) {
      writeLookupReply(writer, reply);
      return Bytes.EMPTY;
    } else if (message instanceof PeerMessage.CoverageReply reply) {
      writer.writeVarLong(reply.epoch());
      return reply.encodedView();
    } else if (message instanceof PeerMessage.Progress progress) {
      writeProgress(writer, progress);
      return Bytes.EMPTY;
    } else {
      rest = Bytes.wrap(Json.encodeValue(message));
    }
    writer.writeVarLong(rest.length());
    return rest;
  }

  public static PeerMessage readMessage(ByteReader reader) {
    return readMessage(reader, /* nested= */ false);
  }

  private static PeerMessage readMessage(ByteReader reader, boolean nested) {
    int code = reader.readByte();
    if (code < FIRST_TYPE_CODE || code >= FIRST_TYPE_CODE + TYPES.size()) {
      throw new FormatException("unknown peer message type " + code);
    }
    Class<? extends PeerMessage> type = TYPES.get(code - FIRST_TYPE_CODE);
    if (type == PeerMessage.Relayed.class) {
      if (nested) {
        throw new FormatException("a relayed message contains another relayed message");
      }
      return new PeerMessage.Relayed(
          reader.readLong(),
          reader.readLong(),
          reader.readBoolean(),
          readMessage(reader, /* nested= */ true));
    }
    if (type == PeerMessage.CopyRequest.class) {
      return new PeerMessage.CopyRequest(
          reader.readVarLong(), reader.readLong(), reader.readBytes());
    }
    if (type == PeerMessage.LoadProbe.class) {
      return new PeerMessage.LoadProbe(reader.readLong(), reader.readBytes());
    }
    if (type == PeerMessage.LoadProbeReply.class) {
      return new PeerMessage.LoadProbeReply(
          reader.readLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readBytes(),
          reader.remaining() == 0 ? 0 : reader.readVarInt());
    }
    if (type == PeerMessage.ShuffleRequest.class) {
      long epoch = reader.readVarLong();
      long roundId = reader.readVarLong();
      List<BatchReceipt> receipts =
          reader.readList(
              () ->
                  new BatchReceipt(
                      BatchHeaderCodec.readHeader(reader),
                      reader.readLong(),
                      Set.copyOf(reader.readList(reader::readLong))));
      return new PeerMessage.ShuffleRequest(epoch, roundId, reader.readBytes(), receipts);
    }
    if (type == PeerMessage.CoverageReply.class) {
      long epoch = reader.readVarLong();
      int start = reader.skipBytes(reader.remaining());
      return new PeerMessage.CoverageReply(
          epoch, Bytes.wrap(Arrays.copyOfRange(reader.array(), start, reader.position())));
    }
    if (type == PeerMessage.Progress.class) {
      return readProgress(reader);
    }
    return type == PeerMessage.LookupReply.class
        ? readLookupReply(reader)
        : Json.decodeValue(reader.readBytes().unwrap(), type);
  }

  private static void writeLookupReply(ByteWriter writer, PeerMessage.LookupReply reply) {
    EventCodec codec = new EventCodec();
    writer.writeVarLong(reply.epoch());
    writer.writeVarLong(reply.requestId());
    writer.writeBoolean(reply.interim());
    writer.writeList(reply.events(), event -> codec.writeNext(writer, writer, event));
    for (List<BatchId> ids : List.of(reply.readBatches(), reply.unreadBatches())) {
      writer.writeList(
          ids,
          id -> {
            writer.writeLong(id.emitterId());
            writer.writeVarLong(id.sequence());
          });
    }
  }

  private static PeerMessage.LookupReply readLookupReply(ByteReader reader) {
    EventCodec codec = new EventCodec();
    Supplier<BatchId> ids = () -> new BatchId(reader.readLong(), reader.readVarLong());
    return new PeerMessage.LookupReply(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readList(() -> codec.readNext(reader, reader)),
        reader.readList(ids),
        reader.readList(ids));
  }

  private static void writeProgress(ByteWriter writer, PeerMessage.Progress progress) {
    writer.writeVarLong(progress.epoch());
    writer.writeLong(progress.processedMicros());
    writer.writeLong(progress.replayedMicros());
    writer.writeLong(progress.sealedMicros());
    writer.writeLong(progress.neededMicros());
    writer.writeLong(progress.deletedThroughMicros());
    writer.writeLong(progress.formerWatermarkMicros());
    writer.writeLong(progress.echoMicros());
    writer.writeBoolean(progress.repairing());
    PeerMessage.Load load = progress.load();
    writer.writeVarLong(load.connectionCount());
    writer.writeVarLong(load.writeDelayMicros());
    writer.writeBoolean(load.overloaded());
    // Earlier releases pause until this time, and ignore the fields after the clock reading.
    Frame.Sampling sampling = load.schedule().sampling();
    writer.writeVarLong(sampling.hasSlice() ? sampling.sliceStartMicros() : sampling.untilMicros());
    PeerMessage.ClockReading clock = progress.clock();
    writer.writeLong(clock.offsetMicros());
    writer.writeLong(clock.systemOffsetMicros());

    writer.writeLong(clock.transitMicros());
    writer.writeLong(clock.sentMicros());
    PeerMessage.Traffic traffic = load.traffic();
    if (traffic != null) {
      writer.writeBoolean(traffic.congested());
      writer.writeVarLong(traffic.backlogBytes());
      writer.writeVarLong(traffic.blockingBytes());
      writer.writeVarLong(traffic.offeredBytesPerSecond());
      writer.writeVarLong(traffic.storedBytesPerSecond());
      writer.writeVarLong(load.schedule().version());
      FrameCodec.writeSampling(writer, sampling);
      // Version 1 reads this byte as a boolean.
      writer.writeByte(progress.protocolVersion());
      writer.writeVarLong(traffic.analyzedMicros());
      writer.writeLong(progress.absences().knownFromMicros());
      writer.writeLong(progress.absences().heldThroughMicros());
      writer.writeLong(progress.analyzedMicros());
      writer.writeBoolean(progress.announcingEmitters());
      writer.writeLong(progress.anomalyPinnedMicros());
    }
  }

  private static PeerMessage.Progress readProgress(ByteReader reader) {
    long epoch = reader.readVarLong();
    long processedMicros = reader.readLong();
    long replayedMicros = reader.readLong();
    long sealedMicros = reader.readLong();
    long neededMicros = reader.readLong();
    long deletedThroughMicros = reader.readLong();
    long formerWatermarkMicros = reader.readLong();
    long echoMicros = reader.readLong();
    boolean repairing = reader.readBoolean();
    int connectionCount = reader.readVarInt();
    long writeDelayMicros = reader.readVarLong();
    boolean overloaded = reader.readBoolean();
    reader.readVarLong();
    PeerMessage.ClockReading clock =
        new PeerMessage.ClockReading(
            reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong());
    PeerMessage.Traffic traffic = null;
    PeerMessage.SamplingSchedule schedule = PeerMessage.SamplingSchedule.NONE;
    if (reader.remaining() > 0) {
      traffic =
          new PeerMessage.Traffic(
              reader.readBoolean(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              /* analyzedMicros= */ 0);
      schedule =
          new PeerMessage.SamplingSchedule(reader.readVarLong(), FrameCodec.readSampling(reader));
    }
    int protocolVersion = reader.remaining() > 0 ? reader.readByte() : 0;
    if (traffic != null && reader.remaining() > 0) {
      traffic = traffic.withAnalyzedMicros(reader.readVarLong());
    }
    return new PeerMessage.Progress(
        epoch,
        processedMicros,
        replayedMicros,
        sealedMicros,
        neededMicros,
        deletedThroughMicros,
        formerWatermarkMicros,
        echoMicros,
        repairing,
        new PeerMessage.Load(connectionCount, writeDelayMicros, overloaded, traffic, schedule),
        clock,
        protocolVersion,
        reader.remaining() > 0
            ? new PeerMessage.Absences(reader.readLong(), reader.readLong())
            : PeerMessage.Absences.UNKNOWN,
        reader.remaining() > 0 ? reader.readLong() : 0,
        reader.remaining() > 0 && reader.readBoolean(),
        reader.remaining() > 0 ? reader.readLong() : Long.MAX_VALUE);
  }
}
