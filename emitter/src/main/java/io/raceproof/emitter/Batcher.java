package io.raceproof.emitter;

import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.batch.BatchWriter;
import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.batch.EventPart;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.event.Event;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns buffered events into sealed batches, and keeps the ledger. Confined to the emitter's
 * thread.
 */
final class Batcher {
  /** Bounds what a lookup decompresses. Each batch costs its emitter three context switches. */
  private static final int TARGET_UNCOMPRESSED_BYTES = 1 << 20;

  /** Bounds the time for which one batch occupies a slow link. */
  private static final int TARGET_ENCODED_BYTES = 256 << 10;

  private static final int MAX_RETAINED_BYTES = 2 << 20;
  private static final int MIN_BACKLOG_BYTES = 64 << 10;
  private static final int MAX_IN_FLIGHT_ACCESS_COUNT = 4096;

  private static final long STALL_MICROS = 15_000_000;

  private final long emitterId;
  private final EventBuffer buffer;
  private final Outbox outbox;
  private BatchWriter writer = new BatchWriter();

  /** The gaps of the batch that is being finished. */
  private List<Gap> drainedGaps = List.of();

  private @Nullable Seal previousSeal;
  private long previousCreatedMicros;
  private long nextSequence;
  private long batchedEventCount;
  private long sampledOutEventCount;
  private long droppedEventCount;

  Batcher(long emitterId, EventBuffer buffer, Outbox outbox) {
    this.emitterId = emitterId;
    this.buffer = buffer;
    this.outbox = outbox;
  }

  /**
   * Batches all buffered events. Only the final batch advances the seal, which starts at {@code
   * emitterStartMicros}.
   */
  void sealEvents(long emitterStartMicros, boolean last) {
    // In this order, a command that started before the seal is pending, queued or in a gap.
    long throughMicros = buffer.getClock().readMicros();
    List<Seal.InFlightAccess> pending = buffer.listInFlightAccesses();
    encodeEvents(emitterStartMicros, last);
    List<Seal.InFlightAccess> inFlight = buffer.addHeldAccesses(pending);
    if (!last
        && inFlight.size() > MAX_IN_FLIGHT_ACCESS_COUNT
        && pending.size() <= MAX_IN_FLIGHT_ACCESS_COUNT) {
      // Holds time out, so an earlier seal only delays the windows, where a gap would void them.
      throughMicros =
          Math.max(
              getPreviousSeal(emitterStartMicros).throughMicros(),
              Math.min(throughMicros, findOverflowMicros(inFlight)));
      inFlight = listStartedBefore(throughMicros, inFlight);
    }
    if (inFlight.size() > (last ? 0 : MAX_IN_FLIGHT_ACCESS_COUNT)) {
      buffer.recordGap(
          last ? Gap.Cause.DISABLED : Gap.Cause.OVERSIZED_EVENT,
          inFlight.stream().mapToLong(Seal.InFlightAccess::startMicros).min().orElseThrow(),
          throughMicros);
      inFlight = List.of();
    }
    Seal seal = new Seal(throughMicros, inFlight, last);
    finishBatch(seal);
    previousSeal = seal;
  }

  /** Discards the unfinished batch after an error, and declares all unsealed time a gap. */
  void discardBatch(long emitterStartMicros) {
    Seal seal = getPreviousSeal(emitterStartMicros);
    long startMicros = seal.throughMicros();
    for (Seal.InFlightAccess access : seal.inFlight()) {
      startMicros = Math.min(startMicros, access.startMicros());
    }
    BatchWriter replacement = new BatchWriter();
    buffer.getGaps().restoreGaps(drainedGaps);
    drainedGaps = List.of();
    buffer
        .getGaps()
        .addUnbuiltEvents(
            Gap.Cause.HOOK_FAILURE,
            startMicros,
            buffer.getClock().readMicros(),
            writer.getEventCount(),
            /* hasAccesses= */ true,
            /* hasCalls= */ true);
    writer = replacement;
  }

  /** Returns the count of the events that are encoded but in no batch yet. */
  int getUnbatchedEventCount() {
    return writer.getEventCount();
  }

  /**
   * Encodes the buffered events ahead of the next seal if there are many. A busy service then loses
   * a CPU for several short intervals instead of one long one.
   */
  void encodeBacklog(long emitterStartMicros) {
    if (buffer.getQueuedBytes() >= MIN_BACKLOG_BYTES) {
      encodeEvents(emitterStartMicros, false);
    }
  }

  /** Returns the ledger of all events up to the latest batch. */
  EmitterLedger getLedger() {
    return createLedger(batchedEventCount, sampledOutEventCount, droppedEventCount);
  }

  private EmitterLedger createLedger(long batched, long sampledOut, long dropped) {
    long acknowledged = outbox.getAcknowledgedEventCount();
    return new EmitterLedger(
        batched + sampledOut + dropped,
        acknowledged,
        batched - acknowledged,
        sampledOut,
        dropped,
        outbox.getRefusedEventCount());
  }

  /** Returns the start of the earliest access that does not fit into a seal. */
  private static long findOverflowMicros(List<Seal.InFlightAccess> accesses) {
    return accesses.stream()
        .mapToLong(Seal.InFlightAccess::startMicros)
        .sorted()
        .toArray()[MAX_IN_FLIGHT_ACCESS_COUNT];
  }

  private static List<Seal.InFlightAccess> listStartedBefore(
      long micros, List<Seal.InFlightAccess> accesses) {
    return accesses.stream().filter(access -> access.startMicros() < micros).toList();
  }

  private Seal getPreviousSeal(long emitterStartMicros) {
    return previousSeal == null ? new Seal(emitterStartMicros, List.of(), false) : previousSeal;
  }

  private void encodeEvents(long emitterStartMicros, boolean includesHeld) {
    Seal previous = getPreviousSeal(emitterStartMicros);
    if (previousSeal != null
        && writer.getEventCount() == 0
        && buffer.getClock().readMicros() - previousCreatedMicros > STALL_MICROS) {
      // Retention may have deleted the batch from before the stall. This one shows when that ended.
      addBatch(previous, List.of(), previousCreatedMicros);
    }
    BiConsumer<Event, EventPart> encoder =
        (event, part) -> {
          if ((writer.getUncompressedBytes() >= TARGET_UNCOMPRESSED_BYTES
                  && writer.isAtFrameBoundary())
              || writer.getEncodedBytes() >= TARGET_ENCODED_BYTES) {
            finishBatch(previous);
          }
          writer.addEvent(event, part);
        };
    if (includesHeld) {
      buffer.drainEvents(encoder);
    } else {
      buffer.drainReleasedEvents(encoder);
    }
  }

  private void finishBatch(Seal seal) {
    long nowMicros = buffer.getClock().readMicros();
    drainedGaps = buffer.getGaps().drainGaps(nowMicros);

    addBatch(seal, drainedGaps, nowMicros);
  }

  /** Changes no count unless the batch reaches the outbox, so that sequences stay contiguous. */
  private void addBatch(Seal seal, List<Gap> gaps, long createdMicros) {
    long sampledOut = sampledOutEventCount;
    long dropped = droppedEventCount;
    for (Gap gap : gaps) {
      if (gap.cause() == Gap.Cause.SAMPLED_OUT) {
        sampledOut += gap.eventCount();
      } else {
        dropped += gap.eventCount();
      }
    }
    long batched = batchedEventCount + writer.getEventCount();
    BatchHeader header =
        new BatchHeader(
            new BatchId(emitterId, nextSequence),
            writer.getEventCount(),
            batchedEventCount,
            createdMicros,
            seal,
            gaps,
            createLedger(batched, sampledOut, dropped),
            buffer.drainUnwatched());
    buffer.drainDestinations(writer::addDestination);
    BatchWriter nextWriter =
        writer.getRetainedBytes() > MAX_RETAINED_BYTES ? new BatchWriter() : writer;
    outbox.addBatch(header, writer.finishBatch(header), buffer.getClock().readLocalMicros());
    writer = nextWriter;
    drainedGaps = List.of();
    nextSequence++;
    previousCreatedMicros = buffer.getClock().readMicros();
    batchedEventCount = batched;
    sampledOutEventCount = sampledOut;
    droppedEventCount = dropped;
  }
}
