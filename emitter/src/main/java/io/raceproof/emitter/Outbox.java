package io.raceproof.emitter;

import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.wire.Frame;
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

  /** One request covers as many small batches as fit into this length. */
  private static final int CREDIT_REQUEST_BYTES = 32 << 10;

  private final BatchQueue timely = new BatchQueue();
  private final BatchQueue late = new BatchQueue();
  private final Map<Long, Entry> inFlight = new LinkedHashMap<>();
  private final MemoryBudget budget;
  private int windowBytes = MIN_WINDOW_BYTES;
  private long storedBytes;
  private long inFlightBytes;
  private long acknowledgedEventCount;
  private long refusedEventCount;
  private long latestCreatedMicros;
  private long emittedEventCount;
  private boolean backlogChanged;

  Outbox(MemoryBudget budget) {
    this.budget = budget;
  }

  void addBatch(BatchHeader header, Bytes batch, long nowMicros) {
    timely.addEntry(new Entry(header, batch, nowMicros));
    storedBytes += batch.length() + BATCH_OVERHEAD_BYTES;
    budget.addBytes(batch.length() + BATCH_OVERHEAD_BYTES);
    latestCreatedMicros = header.createdMicros();
    emittedEventCount = header.ledger().emitted();
    backlogChanged = true;
  }

  /** Returns the next batch to send, or null if there is none or too many await an answer. */
  @Nullable Bytes takeNextBatch(long nowMicros) {
    return inFlight.size() >= MAX_IN_FLIGHT_COUNT || inFlightBytes >= windowBytes
        ? null
        : takeCreditedBatch(nowMicros, Long.MAX_VALUE);
  }

  /** Returns the next batch to send, or null if there is none or it needs more credit. */
  @Nullable Bytes takeCreditedBatch(long nowMicros, long creditBytes) {
    while (timely.byteCount > 0 && nowMicros - timely.getFirst().addedMicros > LATE_MICROS) {
      Entry oldest = timely.getFirst();
      late.addEntry(oldest);
      timely.removeEntry(oldest);
      backlogChanged = true;
    }
    BatchQueue source = selectQueue();
    if (source.byteCount == 0
        || source.getFirst().batch.length()
            > Math.max(creditBytes, Frame.Credit.FREE_BYTES - inFlightBytes)) {
      return null;
    }
    Entry next = source.getFirst();
    next.sentMicros = nowMicros;
    // In this order, an allocation failure loses no batch.
    inFlight.put(next.sequence, next);
    inFlightBytes += next.batch.length();
    source.removeEntry(next);
    backlogChanged = true;
    return next.batch;
  }

  boolean hasUnsentBatch() {
    return selectQueue().byteCount > 0;
  }

  /** Whether the unsent batches have changed since the last {@link #createCreditRequest}. */
  boolean hasBacklogChanged() {
    return backlogChanged;
  }

  Frame.CreditRequest createCreditRequest(long creditCount, long capacityBytes) {
    int requestedBytes = 0;
    for (Entry entry : selectQueue().entries.values()) {
      if (requestedBytes > 0 && requestedBytes + entry.batch.length() > CREDIT_REQUEST_BYTES) {
        break;
      }
      requestedBytes += entry.batch.length();
    }
    backlogChanged = false;
    return new Frame.CreditRequest(
        creditCount,
        requestedBytes,
        requestedBytes == 0 ? 0 : selectQueue().getFirst().createdMicros,
        new Frame.Backlog(timely.byteCount, late.byteCount, capacityBytes),
        latestCreatedMicros,
        emittedEventCount);
  }

  void resetWindow() {
    windowBytes = MIN_WINDOW_BYTES;
  }

  void acknowledgeBatch(long sequence, long nowMicros) {
    Entry entry = inFlight.remove(sequence);
    if (entry != null) {
      acknowledgedEventCount += entry.eventCount;
      inFlightBytes -= entry.batch.length();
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
      requeueEntry(entry);
    }
  }

  void requeueInFlightBatches() {
    resetWindow();
    while (!inFlight.isEmpty()) {
      requeueEntry(inFlight.values().iterator().next());
    }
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

  private BatchQueue selectQueue() {
    return timely.byteCount > 0 ? timely : late;
  }

  private void requeueEntry(Entry entry) {
    timely.addEntry(entry);
    inFlight.remove(entry.sequence);
    inFlightBytes -= entry.batch.length();
    backlogChanged = true;
  }

  /** Unsent batches in sequence order. Only {@link #addEntry} allocates, and it is idempotent. */
  private static final class BatchQueue {
    final TreeMap<Long, Entry> entries = new TreeMap<>();
    long byteCount;

    void addEntry(Entry entry) {
      if (entries.put(entry.sequence, entry) == null) {
        byteCount += entry.batch.length();
      }
    }

    void removeEntry(Entry entry) {
      entries.remove(entry.sequence);
      byteCount -= entry.batch.length();
    }

    Entry getFirst() {
      return entries.firstEntry().getValue();
    }
  }

  private static final class Entry {
    /** Boxed once, so that removing the entry from a map allocates nothing. */
    final Long sequence;

    final Bytes batch;
    final int eventCount;

    /** In cluster time. The other two times are local. */
    final long createdMicros;

    final long addedMicros;
    long sentMicros;

    Entry(BatchHeader header, Bytes batch, long addedMicros) {
      this.sequence = header.id().sequence();
      this.batch = batch;
      this.eventCount = header.eventCount();
      this.createdMicros = header.createdMicros();
      this.addedMicros = addedMicros;
    }
  }
}
