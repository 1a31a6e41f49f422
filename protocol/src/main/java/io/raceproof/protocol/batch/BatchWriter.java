package io.raceproof.protocol.batch;

import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventCodec;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.LinkIds;
import io.raceproof.protocol.event.ValueSummary;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Builds one {@link Batch} after another, reusing its buffers. Not thread-safe. */
public final class BatchWriter {
  /** Content is compressed in frames of about this size, while it is in the processor's cache. */
  private static final int FRAME_BYTES = 256 << 10;

  /** How many times the content of its entry a whole request is presumed to have, at most. */
  private static final int REQUEST_SIZE_FACTOR = 4;

  private final ByteWriter accesses = new ByteWriter(1024);
  private final ByteWriter metadata = new ByteWriter(1024);
  private final ByteWriter content = new ByteWriter(1024);
  private final ByteWriter contentFrames = new ByteWriter(1024);
  private final ByteWriter payload = new ByteWriter(1024);
  private final ByteWriter scratch = new ByteWriter(1024);
  private final IdTable traceIds = new IdTable();
  private final IdTable keyHashes = new IdTable();
  private final Map<AccessSite, Integer> siteIndexes = new LinkedHashMap<>();
  private final IdTable messageIds = new IdTable();
  private final LongConsumer addMessageId = messageIds::addId;
  private @Nullable EventCodec eventCodec;
  private long baseMicros;
  private long previousAccessMicros;
  private int eventCount;

  /** The size of {@code contentFrames} before compression. */
  private int framedContentBytes;

  public void addEvent(Event event) {
    addEvent(event, EventPart.WHOLE);
  }

  public void addEvent(Event event, EventPart part) {
    if (eventCodec == null) {
      baseMicros = event.position().startMicros();
      previousAccessMicros = baseMicros;
      eventCodec =
          EventCodec.createEncoder(
              baseMicros, (writer, traceId) -> writer.writeVarLong(traceIds.addId(traceId)));
    }
    int contentStart = content.length();
    eventCodec.writeNext(metadata, content, part == EventPart.OUTLINE ? event.toOutline() : event);
    // A request often repeats a body, which a second frame would compress and store again. So a
    // frame ends after an entry if the next request may not fit.
    int entryBytes = event.kind() == EventKind.ENTRY ? content.length() - contentStart : 0;
    if (content.length() + REQUEST_SIZE_FACTOR * entryBytes >= FRAME_BYTES) {
      compressContent();
    }
    LinkIds.visitIds(event, addMessageId, addMessageId);
    if (part == EventPart.CONTENT) {
      return;
    }
    for (int index = 0; index < event.accesses().size(); index++) {
      Access access = event.accesses().get(index);
      if (!access.resource().isLock()) {
        addAccess(AccessRecord.of(event, access), access.preImage());
      }
    }
    eventCount += event.kind().eventCount();
  }

  /** Declares that the emitter consumes the {@link io.raceproof.protocol.event.DestinationIds}. */
  public void addDestination(long destinationId) {
    addMessageId.accept(destinationId);
  }

  /** Whether a batch that ends now separates no request from the bodies that it repeats. */
  public boolean isAtFrameBoundary() {
    return content.length() == 0;
  }

  /** Returns the added events, weighted by {@link EventKind#eventCount()}. */
  public int getEventCount() {
    return eventCount;
  }

  public int getUncompressedBytes() {
    return accesses.length()
        + metadata.length()
        + framedContentBytes
        + content.length()
        + (traceIds.getCount() + keyHashes.getCount()) * Long.BYTES;
  }

  /** Returns the size of the batch so far, without the content that awaits compression. */
  public int getEncodedBytes() {
    return getUncompressedBytes() - framedContentBytes - content.length() + contentFrames.length();
  }

  /** Returns the capacity of the buffers, which never shrink. */
  public int getRetainedBytes() {
    return accesses.array().length
        + metadata.array().length
        + content.array().length
        + contentFrames.array().length
        + payload.array().length
        + scratch.array().length;
  }

  /** Returns the batch of the events added since the previous call. */
  public Bytes finishBatch(BatchHeader header) {
    compressContent();
    scratch.clear();
    scratch.writeSection(metadata);
    PayloadCompressor.appendFrame(scratch, payload);
    payload.writeRaw(contentFrames.array(), 0, contentFrames.length());
    Bytes batch =
        new BatchSections(
                baseMicros,
                traceIds.drainIds(),
                messageIds.drainIds(),
                keyHashes.drainIds(),
                List.copyOf(siteIndexes.keySet()),
                ByteBuffer.wrap(accesses.array(), 0, accesses.length()),
                scratch.length() + framedContentBytes,
                ByteBuffer.wrap(payload.array(), 0, payload.length()))
            .encodeBatch(header, scratch);
    List.of(accesses, metadata, contentFrames, payload).forEach(ByteWriter::clear);
    siteIndexes.clear();
    eventCodec = null;
    eventCount = 0;
    framedContentBytes = 0;
    return batch;
  }

  private void compressContent() {
    if (content.length() > 0) {
      PayloadCompressor.appendFrame(content, contentFrames);
      framedContentBytes += content.length();
      content.clear();
    }
  }

  private void addAccess(AccessRecord access, ValueSummary preImage) {
    accesses.writeSignedVarLong(access.position().startMicros() - previousAccessMicros);
    previousAccessMicros = access.position().startMicros();
    accesses.writeVarLong(keyHashes.addId(access.keyHash()));
    accesses.writeVarLong(siteIndexes.computeIfAbsent(access.site(), site -> siteIndexes.size()));
    accesses.writeVarLong(traceIds.addId(access.position().traceId()));
    scratch.clear();
    AccessView.writeTail(scratch, access, preImage);
    accesses.writeSection(scratch);
  }
}
