package io.raceproof.collector.ingest;

import io.raceproof.collector.CollectorSettings;
import io.raceproof.collector.ingest.EmitterConnection.Priority;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.collector.replication.StorageQueue;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.wire.Frame;
import java.util.Collection;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Paces this collector's emitters. They send freely until the collector is congested, and then need
 * credits. Emitters of earlier releases get refusals instead. It also measures their traffic, from
 * which the fleet's sampling follows. Confined to the collector's thread.
 */
public final class FlowController {
  private static final long OVERLOAD_HOLD_MICROS = 2_500_000;

  /** Outlasts the analysis of a slice, during which no batch waits. */
  private static final long SATURATION_HOLD_MICROS = 10_000_000;

  private static final long RESERVATION_TIMEOUT_MICROS = 1_000_000;

  /** The default window deadline, by which emitters order their backlogs. */
  private static final long LATE_MICROS = CollectorSettings.DEFAULT.getWindowDeadlineMicros();

  /** An emitter needs room for one window, its seal and some slack. */
  private static final double REQUIRED_ROOM_SECONDS = 1.5;

  /** Each further multiple of these connections, or half as many under load, adds an interval. */
  private static final int CONNECTIONS_PER_INTERVAL = 500;

  private static final int MAX_INTERVAL_COUNT = 4;

  /** An emitter without credits cannot reserve room, so its oldest batch may exceed the queue. */
  private static final double UNCREDITED_OLDEST_SHARE = 1.5;

  /** Emitters are moved away while this collector's backlog exceeds the others' by these. */
  private static final double MAX_IMBALANCE_FACTOR = 1.25;

  private static final long MAX_IMBALANCE_MICROS = 1_000_000;

  /** An emitter sends nothing while it moves, so it is not moved again for this long. */
  private static final long MIN_RESIDENCE_MICROS = 10_000_000;

  /**
   * Collectors share their disks and threads through the copies. One with a smaller backlog than
   * the largest uses less of its storage queue, down to this share, so that all finish together.
   */
  private static final double MIN_BACKLOG_SHARE = 0.3;

  /** Late batches only yield incomplete findings, so they leave most of the queue to others. */
  private static final double LATE_SHARE = 0.3;

  private final Admission admission;
  private final StorageQueue storage;
  private final Peers peers;
  private final Scheduler scheduler;
  private final CreditScheduler credits;
  private final ClusterLoad clusterLoad;
  private final SamplingPolicy sampling;

  // The shards fall behind when the shuffle catches up, so one series would show a growing lag.
  private final AnalysisLag shuffleLag = new AnalysisLag();
  private final AnalysisLag shardLag = new AnalysisLag();

  private final SealLimit sealLimit = new SealLimit();
  private final DecayingRatio bytesPerEvent = new DecayingRatio(5_000_000);
  private final DecayingRatio recentThroughput = new DecayingRatio(200_000);
  private final DecayingRatio congestedThroughput = new DecayingRatio(3_000_000);
  private Collection<EmitterConnection> connections = List.of();
  private PeerMessage.Traffic traffic = PeerMessage.Traffic.NONE;
  private Frame.FlowControl flowControl = Frame.FlowControl.DEFAULT;
  private Frame.Sampling announcedSampling = Frame.Sampling.NONE;
  private long updatedMicros;
  private long storedBytes;
  private long creditsUntilMicros;
  private long overloadedSinceMicros;
  private long overloadedUntilMicros;
  private long saturatedUntilMicros;

  /** When the oldest timely batch that was refused since the last tick was created. */
  private long oldestRefusedMicros = Long.MAX_VALUE;

  private long refusedUntilMicros;

  public FlowController(
      Admission admission, StorageQueue storage, Peers peers, CollectorSettings settings) {
    this.admission = admission;
    this.storage = storage;
    this.peers = peers;
    this.scheduler = peers.getClock();
    this.credits = new CreditScheduler(scheduler, this::getFreeBytes);
    this.clusterLoad = new ClusterLoad(peers);
    this.sampling = new SamplingPolicy(settings.getWindowDeadlineMicros());
    this.updatedMicros = scheduler.getMonotonicMicros();
  }

  /** Accepts the load from a progress message of any epoch. */
  public void recordLoad(Member sender, PeerMessage.Load load) {
    if (load.traffic() != null && sender.incarnation() != peers.getSelf().incarnation()) {
      clusterLoad.addReport(sender.incarnation(), load.traffic(), load.connectionCount());
      sampling.mergeSchedule(load.schedule());
    }
  }

  public void startEpoch() {
    shuffleLag.startEpoch(scheduler.getMonotonicMicros());
    shardLag.startEpoch(scheduler.getMonotonicMicros());
  }

  /**
   * Updates the credits and the sampling. Call it at every tick. The arguments are the times that
   * the shuffle and the shards have reached, or {@link Long#MAX_VALUE} without a backlog.
   */
  public void updateFlow(long shuffledMicros, long analyzedMicros) {
    long now = scheduler.getMonotonicMicros();
    long wallMicros = scheduler.getWallMicros();
    shuffleLag.updateLag(shuffledMicros, wallMicros, now);
    shardLag.updateLag(analyzedMicros, wallMicros, now);
    credits.grantCredits();
    boolean congested = credits.hasUrgentRequest() || now < refusedUntilMicros;
    if (congested) {
      overloadedSinceMicros = now < overloadedUntilMicros ? overloadedSinceMicros : now;
      overloadedUntilMicros = now + OVERLOAD_HOLD_MICROS;
    }
    if (admission.isThreadSaturated() || congested || getOverloadedAtMicros() != 0) {
      saturatedUntilMicros = now + SATURATION_HOLD_MICROS;
    }
    long oldestMicros = Math.min(credits.getOldestMicros(), oldestRefusedMicros);
    oldestRefusedMicros = Long.MAX_VALUE;
    if (oldestMicros != Long.MAX_VALUE) {
      sealLimit.addWaitingBatch(Math.max(oldestMicros, wallMicros - LATE_MICROS), wallMicros);
    }
    traffic = measureTraffic(congested);
    clusterLoad.addReport(peers.getSelf().incarnation(), traffic, connections.size());
    clusterLoad.updateTotals(isSampling());
    if (clusterLoad.isCoordinator()) {
      sampling.updateSchedule(clusterLoad, wallMicros, admission.getThreadDelayMicros());
    }
    Frame.Sampling frame = sampling.getFrame(wallMicros);
    if (!frame.equals(announcedSampling)) {
      announcedSampling = frame;
      connections.forEach(connection -> connection.link.sendFrame(frame));
    }
    updateFlowControl(
        credits.hasRequest()
            || isSampling()
            || admission.isThreadSaturated()
            || admission.getFreeBytes(1) <= 0);
  }

  public boolean isSampling() {
    return sampling.isActive(scheduler.getWallMicros());
  }

  /** Whether this collector's threads or disk have recently limited its ingestion. */
  public boolean isSaturated() {
    return scheduler.getMonotonicMicros() < saturatedUntilMicros;
  }

  public PeerMessage.Load getLoad() {
    return new PeerMessage.Load(
        connections.size(),
        admission.estimateWriteDelayMicros(),
        isOverloaded(),
        traffic,
        sampling.getSchedule());
  }

  /** Returns the latest seal that this collector may announce, or {@link Long#MAX_VALUE}. */
  public long computeSealLimitMicros() {
    return sealLimit.computeLimitMicros(peers.getMinimum(PeerMessage.Progress::processedMicros));
  }

  /** {@code view} follows the open connections. */
  void setConnections(Collection<EmitterConnection> view) {
    connections = view;
  }

  /** Sends what a new connection must know before its first batch. */
  void addConnection(EmitterConnection connection) {
    connection.openedMicros = scheduler.getMonotonicMicros();
    announceFlowControl(connection);
    if (isSampling()) {
      connection.link.sendFrame(announcedSampling);
    }
  }

  /** Grants {@code connection} no further credit. */
  void removeConnection(EmitterConnection connection) {
    credits.removeConnection(connection);
  }

  void handleRequest(EmitterConnection connection, Frame.CreditRequest request) {
    connection.observeLedger(request.latestMicros(), request.emittedEventCount());
    credits.addRequest(
        connection, request, (long) (REQUIRED_ROOM_SECONDS * getBytesPerSecond(connection)));
  }

  /** Returns whether there is capacity for {@code batch}, which has just arrived. */
  boolean admitBatch(EmitterConnection connection, Batch batch) {
    BatchHeader header = batch.header();
    connection.observeLedger(header.createdMicros(), header.ledger().emitted());
    connection.batchCreatedMicros = header.createdMicros();
    bytesPerEvent.addTerms(getPayloadBytes(batch), header.eventCount());
    if (!flowControl.creditsRequired() && admission.getFreeBytes(1) <= 0) {
      updateFlowControl(true);
    }
    if (storage.hasBatch(header.id())
        || (connection.supportsCredits
            ? connection.reservedBytes > 0 || storage.hasMemory()
            : hasRoomWithoutCredit(header))) {
      return true;
    }
    if (!isLate(header.createdMicros())) {
      connection.refusedMicros = scheduler.getMonotonicMicros();
      refusedUntilMicros = connection.refusedMicros + RESERVATION_TIMEOUT_MICROS / 2;
      oldestRefusedMicros = Math.min(oldestRefusedMicros, header.createdMicros());
    }
    return false;
  }

  void recordStoredBatch(Batch batch) {
    storedBytes += getPayloadBytes(batch);
    credits.grantCredits();
  }

  boolean isOverloaded() {
    return scheduler.getMonotonicMicros() < overloadedUntilMicros;
  }

  /** Whether this collector stays overloaded while most others are not. */
  boolean isOverloadedAlone() {
    return isOverloaded()
        && scheduler.getMonotonicMicros() - overloadedSinceMicros > OVERLOAD_HOLD_MICROS
        && !peers.isClusterOverloaded();
  }

  /** Returns the waiting connections that another collector would serve sooner. */
  List<EmitterConnection> selectExcessConnections() {
    if (!traffic.congested() || peers.getMap().collectors().size() < 2) {
      return List.of();
    }
    List<EmitterConnection> waiting = credits.listTimelyConnections();
    if (isOverloadedAlone()) {
      return waiting.subList(0, (waiting.size() + 1) / 2);
    }
    double drainMicros = 1e6 * traffic.backlogBytes() / Math.max(1, congestedThroughput.getRatio());
    return clusterLoad.getDrainMicros() > 0
            && drainMicros
                > MAX_IMBALANCE_FACTOR * clusterLoad.getDrainMicros() + MAX_IMBALANCE_MICROS
        ? waiting.stream()
            .filter(
                connection ->
                    scheduler.getMonotonicMicros() - connection.openedMicros > MIN_RESIDENCE_MICROS)
            .limit((waiting.size() + 7) / 10)
            .toList()
        : List.of();
  }

  private long getFreeBytes(Priority priority) {
    if (priority == Priority.LATE) {
      return isSampling() || isOverloaded() ? 0 : admission.getFreeBytes(LATE_SHARE);
    }
    double backlogShare =
        MAX_IMBALANCE_FACTOR
            * (traffic.backlogBytes() + 1)
            / (clusterLoad.getMaxBacklogBytes() + 1);
    return admission.getFreeBytes(Math.max(MIN_BACKLOG_SHARE, Math.min(1, backlogShare)));
  }

  private boolean hasRoomWithoutCredit(BatchHeader header) {
    if (isLate(header.createdMicros())) {
      return !traffic.congested() && admission.getFreeBytes(LATE_SHARE) > 0;
    }
    long oldestMicros = credits.getOldestMicros();
    return header.createdMicros() <= oldestMicros
        && admission.getFreeBytes(oldestMicros == Long.MAX_VALUE ? 1 : UNCREDITED_OLDEST_SHARE)
            > credits.getReservedBytes();
  }

  private void updateFlowControl(boolean needsCredits) {
    long now = scheduler.getMonotonicMicros();
    if (needsCredits) {
      creditsUntilMicros = now + OVERLOAD_HOLD_MICROS;
    }
    boolean creditsRequired = now < creditsUntilMicros;
    int intervalCount =
        Math.min(
            MAX_INTERVAL_COUNT,
            1 + connections.size() * (creditsRequired ? 2 : 1) / CONNECTIONS_PER_INTERVAL);
    Frame.FlowControl next =
        new Frame.FlowControl(
            creditsRequired, intervalCount * Frame.FlowControl.DEFAULT.batchIntervalMillis());
    if (!next.equals(flowControl)) {
      flowControl = next;
      connections.forEach(this::announceFlowControl);
    }
  }

  private void announceFlowControl(EmitterConnection connection) {
    if (connection.supportsCredits && !connection.flowControl.equals(flowControl)) {
      connection.flowControl = flowControl;
      connection.link.sendFrame(flowControl);
    }
  }

  private PeerMessage.Traffic measureTraffic(boolean congested) {
    long now = scheduler.getMonotonicMicros();
    long wallMicros = scheduler.getWallMicros();
    long elapsedMicros = now - updatedMicros;
    updatedMicros = now;
    bytesPerEvent.decayTerms(elapsedMicros);
    recentThroughput.decayTerms(elapsedMicros);
    recentThroughput.addTerms(1e6 * storedBytes, elapsedMicros);
    congestedThroughput.decayTerms(elapsedMicros);
    if (congested) {
      congestedThroughput.addTerms(1e6 * storedBytes, elapsedMicros);
    }
    storedBytes = 0;

    long reservationTimeoutMicros =
        RESERVATION_TIMEOUT_MICROS + 4 * admission.getThreadDelayMicros();
    long backlogBytes = storage.getQueuedBytes();
    long blockingBytes = 0;
    double offeredBytesPerSecond = 0;
    for (EmitterConnection connection : connections) {
      offeredBytesPerSecond += getBytesPerSecond(connection);
      backlogBytes -= (long) ClusterLoad.EMPTY_BATCH_BYTES * connection.storingBatchCount;
      if (connection.request != null || connection.reservedBytes > 0) {
        backlogBytes += Math.max(0, connection.timelyBytes - Frame.Credit.FREE_BYTES);
        blockingBytes += connection.blockingBytes;
        credits.checkTimeouts(connection, reservationTimeoutMicros);
      } else if (connection.refusedMicros > now - OVERLOAD_HOLD_MICROS
          && !isLate(connection.batchCreatedMicros)) {
        // It has recorded at its rate since the batch that it last sent.
        backlogBytes +=
            (long)
                (getBytesPerSecond(connection)
                    * announcedSampling.measureRecordedMicros(
                        connection.batchCreatedMicros, wallMicros)
                    / 1e6);
      }
    }
    return new PeerMessage.Traffic(
        congested,
        Math.max(0, backlogBytes),
        blockingBytes,
        (long) offeredBytesPerSecond,
        (long) recentThroughput.getRatio(),
        getOverloadedAtMicros());
  }

  /** Returns the earliest time that an overloaded stage has reached, or 0. */
  private long getOverloadedAtMicros() {
    return LongStream.of(shuffleLag.getOverloadedAtMicros(), shardLag.getOverloadedAtMicros())
        .filter(micros -> micros != 0)
        .min()
        .orElse(0);
  }

  private double getBytesPerSecond(EmitterConnection connection) {
    return connection.getEventsPerSecond() * bytesPerEvent.getRatio();
  }

  private boolean isLate(long createdMicros) {
    return scheduler.getWallMicros() - createdMicros >= LATE_MICROS;
  }

  private static int getPayloadBytes(Batch batch) {
    return batch.header().eventCount() == 0
        ? 0
        : Math.max(0, batch.bytes().length() - ClusterLoad.EMPTY_BATCH_BYTES);
  }
}
