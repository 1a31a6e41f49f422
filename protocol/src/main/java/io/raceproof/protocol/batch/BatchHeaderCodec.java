package io.raceproof.protocol.batch;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.event.DestinationIds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The binary form of a {@link BatchHeader}. */
public final class BatchHeaderCodec {
  /**
   * Stands for {@link Gap#keepsCalls} among a gap's patterns. Earlier releases take it for a
   * destination to which nobody publishes.
   */
  private static final long KEEPS_CALLS_ID = DestinationIds.fromHash(0xff_feff);

  private BatchHeaderCodec() {}

  public static void writeHeader(ByteWriter writer, BatchHeader header) {
    writer.writeLong(header.id().emitterId());
    writer.writeVarLong(header.id().sequence());
    writer.writeVarLong(header.eventCount());
    writer.writeVarLong(header.precedingEventCount());
    writer.writeVarLong(header.createdMicros());
    long sealMicros = header.seal().throughMicros();
    writer.writeVarLong(sealMicros);
    writer.writeList(
        header.seal().inFlight(),
        access -> {
          writer.writeLong(access.keyHash());
          writer.writeSignedVarLong(sealMicros - access.startMicros());
        });
    writer.writeBoolean(header.seal().last());
    writer.writeList(
        header.gaps(),
        gap -> {
          writer.writeEnum(gap.cause());
          writer.writeVarLong(gap.startMicros());
          writer.writeVarLong(gap.endMicros());
          writer.writeVarLong(gap.eventCount());
          List<Long> ids = new ArrayList<>(gap.patternIds());
          if (gap.keepsCalls()) {
            ids.add(KEEPS_CALLS_ID);
          }
          writer.writeList(ids.stream().sorted().toList(), writer::writeLong);
          writer.writeBoolean(gap.allPatterns());
        });
    EmitterLedger ledger = header.ledger();
    for (long count :
        new long[] {
          ledger.emitted(),
          ledger.acknowledged(),
          ledger.buffered(),
          ledger.sampledOut(),
          ledger.dropped(),
          ledger.refused()
        }) {
      writer.writeVarLong(count);
    }
    writer.writeList(
        header.unwatched(),
        operation -> {
          writer.writeString(operation.library());
          writer.writeString(operation.description());
          writer.writeVarLong(operation.count());
        });
  }

  public static BatchHeader readHeader(ByteReader reader) {
    return new BatchHeader(
        new BatchId(reader.readLong(), reader.readVarLong()),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        readSeal(reader),
        reader.readList(() -> readGap(reader)),
        new EmitterLedger(
            reader.readVarLong(),
            reader.readVarLong(),
            reader.readVarLong(),
            reader.readVarLong(),
            reader.readVarLong(),
            reader.readVarLong()),
        reader.readList(
            () ->
                new UnwatchedOperation(
                    reader.readString(), reader.readString(), reader.readVarLong())));
  }

  private static Seal readSeal(ByteReader reader) {
    long sealMicros = reader.readVarLong();
    return new Seal(
        sealMicros,
        reader.readList(
            () ->
                new Seal.InFlightAccess(
                    reader.readLong(), sealMicros - reader.readSignedVarLong())),
        reader.readBoolean());
  }

  private static Gap readGap(ByteReader reader) {
    Gap.Cause cause = reader.readEnum(Gap.Cause.values());
    long startMicros = reader.readVarLong();
    long endMicros = reader.readVarLong();
    long eventCount = reader.readVarLong();
    Set<Long> ids = new HashSet<>(reader.readList(reader::readLong));
    boolean keepsCalls = ids.remove(KEEPS_CALLS_ID);
    return new Gap(
        cause,
        startMicros,
        endMicros,
        eventCount,
        Set.copyOf(ids),
        reader.readBoolean(),
        keepsCalls);
  }
}
