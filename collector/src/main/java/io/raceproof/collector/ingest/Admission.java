package io.raceproof.collector.ingest;

import io.raceproof.analysis.window.Windows;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.collector.log.BatchLog;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.collector.replication.Replicator;
import io.raceproof.protocol.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * Decides when batches are refused and when the fleet samples. Recording pauses while most
 * collectors keep refusing, and then resumes everywhere at the same second for at least one slice,
 * so the recorded share of time adapts to the capacity. Confined to the collector's thread.
 */
public final class Admission {
  private static final long MAX_SHUFFLE_LAG_MICROS = 2_000_000;
  private static final long OVERLOAD_HOLD_MICROS = 2_500_000;
  private static final long SAMPLE_AFTER_MICROS = 5_000_000;
  private static final long SAMPLING_LEASE_MICROS = 2_000_000;
  private static final long SLICE_MICROS = 10_000_000;

  /** One slice of this many is recorded even if the overload never ends. */
  private static final int MAX_SAMPLING_PERIOD = 16;

  private final CollectorSettings settings;
  private final Peers peers;
  private final BatchLog log;
  private final Replicator replicator;
  private final Scheduler scheduler;
  private long shuffleLagMicros;
  private long overloadedUntilMicros;
  private long lastNormalLoadMicros;
  private long requestedUntilMicros;
  private Frame.Sampling sampling = Frame.Sampling.NONE;

  public Admission(
      CollectorSettings settings,
      Peers peers,
      BatchLog log,
      Replicator replicator,
      Scheduler scheduler) {
    this.settings = settings;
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
    return replicator.getPendingBytes() > settings.getQueueBytes()
            || shuffleLagMicros > MAX_SHUFFLE_LAG_MICROS
        ? Refusal.OVERLOADED
        : null;
  }

  /** Updates the load and the sampling. Call it at every tick. */
  public void updateLoad(long lagMicros) {
    shuffleLagMicros = lagMicros;
    long now = scheduler.getMonotonicMicros();
    long wallMicros = scheduler.getWallMicros();
    long leaseEndMicros = Windows.getStart(wallMicros + SAMPLING_LEASE_MICROS);
    if (!isClusterOverloaded()) {
      lastNormalLoadMicros = now;
    } else if (now - lastNormalLoadMicros > SAMPLE_AFTER_MICROS + OVERLOAD_HOLD_MICROS
        && (isSampling() || wallMicros >= sampling.untilMicros() + SLICE_MICROS)) {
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
        scheduler.getMonotonicMicros() < overloadedUntilMicros,
        requestedUntilMicros);
  }

  Frame.Sampling getSampling() {
    return sampling;
  }

  void recordOverload() {
    overloadedUntilMicros = scheduler.getMonotonicMicros() + OVERLOAD_HOLD_MICROS;
  }

  boolean isClusterOverloaded() {
    return 2 * peers.streamProgress().filter(progress -> progress.load().overloaded()).count()
        > peers.getMap().collectors().size();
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
    return connectionCount - (int) (1.2 * mean) - 8;
  }
}
