package io.raceproof.collector.replication;

import io.raceproof.collector.platform.Scheduler;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.batch.BatchId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The emitters' batches that are being stored. It bounds their wait below the emitters' failover
 * timeout, because a failover resends every unacknowledged batch and so adds to the overload that
 * caused it. A resent batch is not stored again. Confined to the collector's thread.
 */
public final class StorageQueue {
  /** The queue holds what the copies have recently absorbed in this time. */
  private static final double TARGET_DELAY_MICROS = 800_000;

  private static final long MAX_DELAY_MICROS = 1_000_000;

  /** How often a batch and its copy wait for a collector's thread while they are queued. */
  private static final int THREAD_WAIT_COUNT = 5;

  private static final long MAX_BURST_BYTES = 512 << 10;

  /** A shorter queue is slow because of the disk's latency, which refusing would not reduce. */
  static final long NEGLIGIBLE_BYTES = 32 << 10;

  private static final long RESEND_MEMORY_MICROS = 10_000_000;

  /** Stores all copies of a batch, then runs one of the callbacks. */
  public interface BatchStore {
    void storeBatch(Batch batch, Runnable onDurable, Runnable onFailure);
  }

  private record Entry(long queuedMicros, int length, List<Consumer<Boolean>> listeners) {}

  private final BatchStore store;
  private final Scheduler scheduler;
  private final long maxBytes;
  private final Map<BatchId, Entry> entries = new LinkedHashMap<>();

  private Set<BatchId> storedIds = new HashSet<>();
  private Set<BatchId> olderStoredIds = new HashSet<>();
  private long storedIdsMicros;
  private long queuedBytes;
  private long threadWaitMicros;

  /** The capacity beyond {@link #recentBytes}. It shrinks while batches wait too long. */
  private long burstBytes = MAX_BURST_BYTES;

  /**
   * The stored bytes, each decayed exponentially with its age over {@link #TARGET_DELAY_MICROS}.
   */
  private double recentBytes;

  private long lastStoredMicros;

  public StorageQueue(BatchStore store, Scheduler scheduler, long maxBytes) {
    this.store = store;
    this.scheduler = scheduler;
    this.maxBytes = maxBytes;
  }

  /** Whether the batch is queued or was just stored, so that adding it costs nothing. */
  public boolean hasBatch(BatchId id) {
    expireStoredIds();
    return entries.containsKey(id) || storedIds.contains(id) || olderStoredIds.contains(id);
  }

  /** Tells {@code listener} whether all copies of {@code batch} became durable. */
  public void addBatch(Batch batch, Consumer<Boolean> listener) {
    BatchId id = batch.header().id();
    Entry queued = entries.get(id);
    if (queued != null) {
      queued.listeners.add(listener);
    } else if (hasBatch(id)) {
      listener.accept(true);
    } else {
      Entry entry =
          new Entry(
              scheduler.getMonotonicMicros(),
              batch.bytes().length(),
              new ArrayList<>(List.of(listener)));
      entries.put(id, entry);

      queuedBytes += entry.length;
      store.storeBatch(
          batch, () -> finishEntry(id, entry, true), () -> finishEntry(id, entry, false));
    }
  }

  /** Exempts waits for a saturated thread from the limits. A refused batch would be read twice. */
  public void setThreadDelayMicros(long delayMicros) {
    threadWaitMicros = THREAD_WAIT_COUNT * delayMicros;
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  public long getQueuedBytes() {
    return queuedBytes;
  }

  /** Whether a batch that the emitter sent before it needed credits can still be held. */
  public boolean hasMemory() {
    return queuedBytes <= 2 * maxBytes;
  }

  /** Returns how much more fits into {@code share} of the capacity, or 0 while it is stalled. */
  public long getFreeBytes(double share) {
    boolean stalled =
        queuedBytes > NEGLIGIBLE_BYTES
            && scheduler.getMonotonicMicros() - entries.values().iterator().next().queuedMicros
                > MAX_DELAY_MICROS + threadWaitMicros;
    return stalled ? 0 : (long) (share * getCapacityBytes()) - queuedBytes;
  }

  private long getCapacityBytes() {
    return Math.min(
        maxBytes,
        (long) ((burstBytes + recentBytes) * (1 + threadWaitMicros / TARGET_DELAY_MICROS)));
  }

  private void finishEntry(BatchId id, Entry entry, boolean durable) {

    entries.remove(id);
    queuedBytes -= entry.length;
    if (durable) {
      long now = scheduler.getMonotonicMicros();
      recentBytes =
          recentBytes * Math.exp((lastStoredMicros - now) / TARGET_DELAY_MICROS) + entry.length;
      lastStoredMicros = now;
      burstBytes =
          now - entry.queuedMicros > MAX_DELAY_MICROS + threadWaitMicros
              ? Math.max(NEGLIGIBLE_BYTES, burstBytes - entry.length)
              : Math.min(MAX_BURST_BYTES, burstBytes + entry.length / 8);
      expireStoredIds();
      storedIds.add(id);
    }
    entry.listeners.forEach(listener -> listener.accept(durable));
  }

  /** An idle collector must forget ids too, because retention deletes their batches. */
  private void expireStoredIds() {
    long ageMicros = scheduler.getMonotonicMicros() - storedIdsMicros;
    if (ageMicros > RESEND_MEMORY_MICROS) {
      storedIdsMicros += ageMicros;
      olderStoredIds = ageMicros > 2 * RESEND_MEMORY_MICROS ? Set.of() : storedIds;
      storedIds = new HashSet<>();
    }
  }
}
