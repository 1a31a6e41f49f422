package io.raceproof.protocol.batch;

import com.github.luben.zstd.Zstd;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventCodec;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.MessageLink;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Builds one {@link Batch} after another, reusing its buffers. Not thread-safe. */
public final class BatchWriter {
  private static final int COMPRESSION_LEVEL = 1;

  private final ByteWriter accesses = new ByteWriter(1024);
  private final ByteWriter metadata = new ByteWriter(1024);
  private final ByteWriter content = new ByteWriter(1024);
  private final ByteWriter output = new ByteWriter(1024);
  private final Set<Long> lookupIds = new HashSet<>();
  private AccessCodec accessCodec = new AccessCodec();
  private EventCodec eventCodec = new EventCodec();
  private int eventCount;

  public void addEvent(Event event) {
    eventCodec.writeNext(metadata, content, event);
    for (Access access : event.accesses()) {
      accessCodec.writeNext(accesses, AccessRecord.of(event, access));
    }
    lookupIds.add(event.position().traceId());
    for (MessageLink link : event.messages()) {
      lookupIds.add(link.messageId());
    }
    eventCount += event.kind().eventCount();
  }

  /** Returns the added events, weighted by {@link EventKind#eventCount()}. */
  public int getEventCount() {
    return eventCount;
  }

  public int getUncompressedBytes() {
    return accesses.length() + metadata.length() + content.length();
  }

  /** Returns the batch of the events added since the previous call. */
  public Bytes finishBatch(BatchHeader header) {
    output.clear();
    output.writeSection(metadata);
    output.writeRaw(content.array(), 0, content.length());
    Bytes payload = output.toBytes();
    output.clear();
    output.writeByte(Batch.FORMAT_VERSION);
    output.writeInt(0);
    BatchHeaderCodec.writeHeader(output, header);
    output.writeBytes(LookupFilter.of(lookupIds).bits());
    output.writeSection(accesses);
    output.writeVarLong(payload.length());
    output.writeBytes(Bytes.wrap(Zstd.compress(payload.unwrap(), COMPRESSION_LEVEL)));
    Bytes batch = output.toBytes();
    ByteBuffer.wrap(batch.unwrap())
        .putInt(Batch.CHECKSUM_OFFSET, Batch.computeChecksum(batch.unwrap()));
    List.of(accesses, metadata, content).forEach(ByteWriter::clear);
    lookupIds.clear();
    accessCodec = new AccessCodec();
    eventCodec = new EventCodec();
    eventCount = 0;
    return batch;
  }
}
