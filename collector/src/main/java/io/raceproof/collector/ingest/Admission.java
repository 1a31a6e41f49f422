package io.raceproof.collector.ingest;

import io.raceproof.collector.log.BatchLog;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.collector.replication.Replicator;
import io.raceproof.collector.replication.StorageQueue;
import org.jspecify.annotations.Nullable;

/**
 * Decides how many more bytes this collector can take, from its storage queue and its thread. A
 * slow analysis takes no part: batches wait for it in the log. Confined to the collector's thread.
 */
public final class Admission {
  private static final long MAX_TICK_MICROS = 150_000;
  private static final long MAX_THREAD_DELAY_MICROS = 1_000_000;

  /** From this delay on, batches wait in sockets, where the storage queue does not count them. */
  private static final long SATURATED_THREAD_DELAY_MICROS = 100_000;

  private final StorageQueue storage;
  private final Peers peers;
  private final BatchLog log;
  private final Replicator replicator;
  private final Scheduler scheduler;
  private long lastTickMicros;
  private long lastTickDelayMicros;
  private long threadDelayMicros;

  public Admission(
      StorageQueue storage, Peers peers, BatchLog log, Replicator replicator, Scheduler scheduler) {
    this.storage = storage;
    this.peers = peers;
    this.log = log;
    this.replicator = replicator;
    this.scheduler = scheduler;
    this.lastTickMicros = scheduler.getMonotonicMicros();
  }

  /** Returns why a batch without a credit would be refused now, or null. */
  public @Nullable Refusal findRefusal() {
    Refusal outage = findOutage();
    return outage == null && getFreeBytes(1) <= 0 ? Refusal.OVERLOADED : outage;
  }

  /** Returns why this collector cannot store any batch, or null. */
  @Nullable Refusal findOutage() {
    if (!peers.isActive(peers.getSelf().incarnation())) {
      return Refusal.INACTIVE;
    }
    if (!replicator.canStoreCopies()) {
      return Refusal.NO_PEER;
    }
    return log.isFull() ? Refusal.LOG_FULL : null;
  }

  /** Call it at every tick. */
  public void updateDelays() {
    long now = scheduler.getMonotonicMicros();
    long tickDelayMicros =
        Math.min(MAX_THREAD_DELAY_MICROS, now - lastTickMicros - MAX_TICK_MICROS);
    // A single late tick is a pause of the process, not a queue.
    threadDelayMicros =
        Math.max(threadDelayMicros * 9 / 10, Math.min(tickDelayMicros, 4 * lastTickDelayMicros));
    lastTickDelayMicros = Math.max(lastTickDelayMicros * 9 / 10, tickDelayMicros);
    lastTickMicros = now;
    storage.setThreadDelayMicros(threadDelayMicros);
  }

  /** Returns how much more fits into {@code share} of the queue. It may be negative. */
  long getFreeBytes(double share) {
    return storage.getFreeBytes(share);
  }

  /** Returns how long tasks have recently waited for the collector's thread. */
  long getThreadDelayMicros() {
    return threadDelayMicros;
  }

  boolean isThreadSaturated() {
    return threadDelayMicros > SATURATED_THREAD_DELAY_MICROS;
  }

  long estimateWriteDelayMicros() {
    return log.estimateDelayMicros();
  }
}
