package io.raceproof.collector.ingest;

import io.raceproof.collector.log.BatchLog;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.collector.replication.Replicator;
import io.raceproof.collector.replication.StorageQueue;
import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * Decides when batches are refused. Under contention the oldest batches that are not yet late go
 * first, because one starved emitter would make every window incomplete. Confined to the
 * collector's thread.
 */
public final class Admission {
  private static final long MAX_SHUFFLE_LAG_MICROS = 2_000_000;
  private static final long OVERLOAD_HOLD_MICROS = 2_500_000;
  private static final long MAX_TICK_MICROS = 150_000;
  private static final long MAX_THREAD_DELAY_MICROS = 1_000_000;

  /**
   * A batch this much newer than the most urgent refused one gets the smallest share of the queue.
   */
  private static final double MAX_LEAD_MICROS = 300_000;

  private static final double MIN_ALLOWED_SHARE = 0.15;

  /** How long after its retry delay a refused batch keeps its priority. */
  private static final long PRIORITY_HOLD_MICROS = 150_000;

  private static final long LATE_RANK_OFFSET = 1L << 60;

  private final StorageQueue storage;
  private final Peers peers;
  private final BatchLog log;
  private final Replicator replicator;
  private final Scheduler scheduler;
  private final SamplingPolicy sampling;
  private long lastTickMicros;
  private long lastTickDelayMicros;
  private long threadDelayMicros;
  private long shuffleLagMicros;
  private long overloadedUntilMicros;
  private long overloadedSinceMicros;
  private long lowestRefusedRank;
  private long priorityUntilMicros;

  public Admission(
      StorageQueue storage, Peers peers, BatchLog log, Replicator replicator, Scheduler scheduler) {
    this.storage = storage;
    this.peers = peers;
    this.log = log;
    this.replicator = replicator;
    this.scheduler = scheduler;
    this.lastTickMicros = scheduler.getMonotonicMicros();
    this.sampling = new SamplingPolicy(peers, scheduler);
  }

  /** Returns why a batch would be refused now, or null. */
  public @Nullable Refusal findRefusal() {
    if (!peers.isActive(peers.getSelf().incarnation())) {
      return Refusal.INACTIVE;
    }
    if (!replicator.canStoreCopies()) {
      return Refusal.NO_PEER;
    }
    if (log.isFull()) {
      return Refusal.LOG_FULL;
    }
    return storage.isFull() || shuffleLagMicros > MAX_SHUFFLE_LAG_MICROS
        ? Refusal.OVERLOADED
        : null;
  }

  /** Returns why this batch is refused, or null. */
  @Nullable Refusal findRefusal(BatchHeader header) {
    if (storage.hasBatch(header.id())) {
      return null;
    }
    Refusal refusal = findRefusal();
    return refusal == null && storage.getUsedShare() > getAllowedShare(header)
        ? Refusal.OVERLOADED
        : refusal;
  }

  /** Updates the load and the sampling. Call it at every tick. */
  public void updateLoad(long lagMicros) {
    shuffleLagMicros = lagMicros;
    long now = scheduler.getMonotonicMicros();
    long tickDelayMicros =
        Math.min(MAX_THREAD_DELAY_MICROS, now - lastTickMicros - MAX_TICK_MICROS);
    // A single late tick is a pause of the process, not a queue.
    threadDelayMicros =
        Math.max(threadDelayMicros * 9 / 10, Math.min(tickDelayMicros, 4 * lastTickDelayMicros));
    lastTickDelayMicros = Math.max(lastTickDelayMicros * 9 / 10, tickDelayMicros);
    lastTickMicros = now;
    storage.setThreadDelayMicros(threadDelayMicros);
    sampling.updatePause(threadDelayMicros);
  }

  public boolean isSampling() {
    return sampling.isPaused();
  }

  public PeerMessage.Load getLoad(int connectionCount) {
    return new PeerMessage.Load(
        connectionCount,
        log.estimateDelayMicros(),
        scheduler.getMonotonicMicros() < overloadedUntilMicros || sampling.isMostTrafficOld(),
        sampling.getRequestedUntilMicros());
  }

  /** Returns how long tasks have recently waited for the collector's thread. */
  long getThreadDelayMicros() {
    return threadDelayMicros;
  }

  Frame.Sampling getSampling() {
    return sampling.getFrame();
  }

  void removeEmitter(long emitterId) {
    sampling.removeEmitter(emitterId);
  }

  void observeBatch(BatchHeader header) {
    sampling.observeBatch(header);
  }

  /**
   * Records that a batch was refused for lack of capacity, and will return after {@code
   * retryMicros}.
   */
  void recordOverload(BatchHeader header, long retryMicros) {
    long now = scheduler.getMonotonicMicros();
    if (getRank(header) <= getLowestRefusedRank()) {
      lowestRefusedRank = getRank(header);
      priorityUntilMicros = now + retryMicros + PRIORITY_HOLD_MICROS;
    }

    if (now >= overloadedUntilMicros) {
      overloadedSinceMicros = now;
    }
    overloadedUntilMicros = now + OVERLOAD_HOLD_MICROS;
  }

  /**
   * Whether this collector stays overloaded while most others are not. Shuffle lag does not count:
   * it follows the slowest shard, so moving emitters only moves the overload.
   */
  boolean isOverloadedAlone() {
    return (shuffleLagMicros <= MAX_SHUFFLE_LAG_MICROS || storage.isFull())
        && scheduler.getMonotonicMicros() - overloadedSinceMicros > OVERLOAD_HOLD_MICROS
        && !peers.isClusterOverloaded();
  }

  /** Returns up to which share of its capacity the queue accepts this batch. */
  private double getAllowedShare(BatchHeader header) {
    long leadMicros = getRank(header) - getLowestRefusedRank();
    return leadMicros <= 0 ? 1 : Math.max(MIN_ALLOWED_SHARE, 1 - leadMicros / MAX_LEAD_MICROS);
  }

  /** Orders batches by their creation time in microseconds, with the late ones last. */
  private long getRank(BatchHeader header) {
    return header.createdMicros() + (sampling.isLate(header) ? LATE_RANK_OFFSET : 0);
  }

  private long getLowestRefusedRank() {
    return scheduler.getMonotonicMicros() < priorityUntilMicros
        ? lowestRefusedRank
        : Long.MAX_VALUE;
  }

  /**
   * Returns by how many connections {@code connectionCount} exceeds a fair share with some slack.
   */
  int countExcessConnections(int connectionCount) {
    double mean =
        peers
            .streamProgress()
            .mapToInt(progress -> progress.load().connectionCount())
            .average()
            .orElse(connectionCount);
    boolean overloaded = scheduler.getMonotonicMicros() < overloadedUntilMicros;
    return connectionCount - (int) (1.2 * Math.ceil(mean)) - (overloaded ? 0 : 8);
  }
}
