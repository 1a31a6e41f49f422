package io.raceproof.emitter;

import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.codec.Bytes;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The batches that are not yet acknowledged. Confined to the emitter's thread. */
final class Outbox {
  private static final int BATCH_OVERHEAD_BYTES = 160;
  private static final int MAX_IN_FLIGHT_COUNT = 32;
  private static final int MAX_WINDOW_BYTES = 2 << 20;

  /**
   * A refusal or a slow acknowledgement halves the window and a failover resets it, so that
   * resending adds little to an overload.
   */
  private static final int MIN_WINDOW_BYTES = 32 << 10;

  /** A slower acknowledgement shows that batches queue where the collector cannot refuse them. */
  private static final long SLOW_ACK_MICROS = 2_500_000;

  /** The default window deadline. An older batch is already late, so newer ones go first. */
  private static final long LATE_MICROS = 15_000_000;

  private final TreeMap<Long, Entry> unsent = new TreeMap<>();
  private final TreeMap<Long, Entry> late = new TreeMap<>();
  private final Map<Long, Entry> inFlight = new LinkedHashMap<>();
  private final MemoryBudget budget;
  private int windowBytes = MIN_WINDOW_BYTES;
  private long storedBytes;
  private long acknowledgedEventCount;
  private long refusedEventCount;

  Outbox(MemoryBudget budget) {
    this.budget = budget;
  }

  void addBatch(BatchHeader header, Bytes batch, long nowMicros) {
    unsent.put(header.id().sequence(), new Entry(batch, header.eventCount(), nowMicros));
    storedBytes += batch.length() + BATCH_OVERHEAD_BYTES;
    budget.addBytes(batch.length() + BATCH_OVERHEAD_BYTES);
  }

  /** Returns the next batch to send, or null if there is none or too many await an answer. */
  @Nullable Bytes takeNextBatch(long nowMicros) {
    while (!unsent.isEmpty()
        && nowMicros - unsent.firstEntry().getValue().createdMicros > LATE_MICROS) {
      Map.Entry<Long, Entry> oldest = unsent.firstEntry();
      late.put(oldest.getKey(), oldest.getValue());
      unsent.remove(oldest.getKey());
    }
    TreeMap<Long, Entry> source = unsent.isEmpty() ? late : unsent;
    if (source.isEmpty()
        || inFlight.size() >= MAX_IN_FLIGHT_COUNT
        || inFlight.values().stream().mapToLong(entry -> entry.batch.length()).sum()
            >= windowBytes) {
      return null;
    }
    Map.Entry<Long, Entry> next = source.firstEntry();
    next.getValue().sentMicros = nowMicros;
    // In this order, an allocation failure loses no batch.
    inFlight.put(next.getKey(), next.getValue());
    source.remove(next.getKey());
    return next.getValue().batch;
  }

  void acknowledgeBatch(long sequence, long nowMicros) {
    Entry entry = inFlight.remove(sequence);
    if (entry != null) {
      acknowledgedEventCount += entry.eventCount;
      windowBytes =
          nowMicros - entry.sentMicros > SLOW_ACK_MICROS
              ? Math.max(MIN_WINDOW_BYTES, windowBytes / 2)
              : Math.min(MAX_WINDOW_BYTES, windowBytes + entry.batch.length());
      storedBytes -= entry.batch.length() + BATCH_OVERHEAD_BYTES;
      budget.releaseBytes(entry.batch.length() + BATCH_OVERHEAD_BYTES);
    }
  }

  void requeueRefusedBatch(long sequence) {
    Entry entry = inFlight.get(sequence);
    if (entry != null) {
      refusedEventCount += entry.eventCount;
      windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes / 2);
      Long key = sequence;
      unsent.put(key, entry);
      inFlight.remove(key);
    }
  }

  void requeueInFlightBatches() {
    windowBytes = MIN_WINDOW_BYTES;
    unsent.putAll(inFlight);
    inFlight.clear();
  }

  void excludeFromWait(long durationMicros, long nowMicros) {
    inFlight
        .values()
        .forEach(
            entry -> entry.sentMicros = Math.min(nowMicros, entry.sentMicros + durationMicros));
  }

  /** Returns how long the oldest sent batch has waited for an answer, or 0. */
  long measureWaitMicros(long nowMicros) {
    return inFlight.isEmpty() ? 0 : nowMicros - inFlight.values().iterator().next().sentMicros;
  }

  long getStoredBytes() {
    return storedBytes;
  }

  long getAcknowledgedEventCount() {
    return acknowledgedEventCount;
  }

  long getRefusedEventCount() {
    return refusedEventCount;
  }

  private static final class Entry {
    final Bytes batch;
    final int eventCount;
    final long createdMicros;
    long sentMicros;

    Entry(Bytes batch, int eventCount, long createdMicros) {
      this.batch = batch;
      this.eventCount = eventCount;
      this.createdMicros = createdMicros;
    }
  }
}
