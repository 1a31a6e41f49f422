package io.raceproof.collector.ingest;

import io.raceproof.analysis.window.Windows;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.collector.log.BatchLog;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.collector.replication.Replicator;
import io.raceproof.collector.replication.StorageQueue;
import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * Decides when batches are refused and when the fleet samples. Recording pauses when most
 * collectors keep refusing and emitters fall behind. Once their backlogs are stored, it resumes
 * everywhere at the same second for at least one slice, so the recorded share of time adapts to the
 * capacity. Confined to the collector's thread.
 */
public final class Admission {
  private static final long MAX_SHUFFLE_LAG_MICROS = 2_000_000;
  private static final long OVERLOAD_HOLD_MICROS = 2_500_000;
  private static final long SAMPLE_AFTER_MICROS = 5_000_000;
  private static final long BACKLOG_MICROS = 1_000_000;
  private static final long SAMPLING_LEASE_MICROS = 1_300_000;
  private static final long SLICE_MICROS = 10_000_000;

  /** One slice of this many is recorded even if the overload never ends. */
  private static final int MAX_SAMPLING_PERIOD = 16;

  private final StorageQueue storage;
  private final Peers peers;
  private final BatchLog log;
  private final Replicator replicator;
  private final Scheduler scheduler;
  private long shuffleLagMicros;
  private long overloadedUntilMicros;
  private long overloadedSinceMicros;
  private long queueFullUntilMicros;
  private long laggingUntilMicros;
  private long backlogUntilMicros;
  private long lastNormalLoadMicros;
  private long requestedUntilMicros;
  private Frame.Sampling sampling = Frame.Sampling.NONE;

  public Admission(
      StorageQueue storage, Peers peers, BatchLog log, Replicator replicator, Scheduler scheduler) {
    this.storage = storage;
    this.peers = peers;
    this.log = log;
    this.replicator = replicator;
    this.scheduler = scheduler;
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

  /**
   * Returns why this batch is refused, or null. One starved emitter would make every window
   * incomplete.
   */
  @Nullable Refusal findRefusal(BatchId id) {
    if (storage.hasBatch(id)) {
      return null;
    }
    boolean contended = scheduler.getMonotonicMicros() < queueFullUntilMicros;
    if (storage.isFull()) {
      queueFullUntilMicros = scheduler.getMonotonicMicros() + OVERLOAD_HOLD_MICROS;
    }
    Refusal refusal = findRefusal();
    return refusal == null && contended && storage.hasUsedShare(id.emitterId())
        ? Refusal.OVERLOADED
        : refusal;
  }

  /** Updates the load and the sampling. Call it at every tick. */
  public void updateLoad(long lagMicros) {
    shuffleLagMicros = lagMicros;
    long now = scheduler.getMonotonicMicros();
    long wallMicros = scheduler.getWallMicros();
    long leaseEndMicros = Windows.getStart(wallMicros + SAMPLING_LEASE_MICROS);
    if (!isClusterOverloaded()) {
      lastNormalLoadMicros = now;
    }
    boolean starts =
        now - lastNormalLoadMicros > SAMPLE_AFTER_MICROS
            && now < laggingUntilMicros
            && wallMicros >= sampling.untilMicros() + SLICE_MICROS;
    if (starts || (isSampling() && now < backlogUntilMicros)) {
      requestedUntilMicros = leaseEndMicros;
    }
    requestedUntilMicros =
        requestedUntilMicros > wallMicros ? Math.min(requestedUntilMicros, leaseEndMicros) : 0;
    long untilMicros =
        Math.min(
            leaseEndMicros,
            peers
                .streamProgress()
                .mapToLong(progress -> progress.load().samplingUntilMicros())
                .max()
                .orElse(0));
    if (untilMicros > wallMicros) {
      sampling = new Frame.Sampling(untilMicros, SLICE_MICROS, MAX_SAMPLING_PERIOD);
    }
  }

  public boolean isSampling() {
    return scheduler.getWallMicros() < sampling.untilMicros();
  }

  public PeerMessage.Load getLoad(int connectionCount) {
    return new PeerMessage.Load(
        connectionCount,
        log.estimateDelayMicros(),
        scheduler.getMonotonicMicros() < overloadedUntilMicros,
        requestedUntilMicros);
  }

  Frame.Sampling getSampling() {
    return sampling;
  }

  /** Learns how far behind its emitter is from a batch that has just arrived. */
  void observeBatch(BatchHeader header) {
    long ageMicros =
        header.eventCount() == 0 ? 0 : scheduler.getWallMicros() - header.createdMicros();
    // Emitters send late batches only when nothing else waits, so those show no lack of capacity.
    if (ageMicros >= CollectorSettings.DEFAULT.getWindowDeadlineMicros()) {
      return;
    }
    if (ageMicros > BACKLOG_MICROS) {
      backlogUntilMicros = scheduler.getMonotonicMicros() + BACKLOG_MICROS / 2;
    }
    if (ageMicros > SAMPLE_AFTER_MICROS
        || (!header.gaps().isEmpty()
            && header.gaps().stream().anyMatch(gap -> gap.cause() == Gap.Cause.BUFFER_FULL))) {
      laggingUntilMicros = scheduler.getMonotonicMicros() + OVERLOAD_HOLD_MICROS;
    }
  }

  void recordOverload() {
    long now = scheduler.getMonotonicMicros();
    if (now >= overloadedUntilMicros) {
      overloadedSinceMicros = now;
    }
    overloadedUntilMicros = now + OVERLOAD_HOLD_MICROS;
  }

  /** Whether this collector stays overloaded while most others are not. */
  boolean isOverloadedAlone() {
    return scheduler.getMonotonicMicros() - overloadedSinceMicros > OVERLOAD_HOLD_MICROS
        && !isClusterOverloaded();
  }

  private boolean isClusterOverloaded() {
    return 2 * peers.streamProgress().filter(progress -> progress.load().overloaded()).count()
        >= Math.max(2, peers.getMap().collectors().size());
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
