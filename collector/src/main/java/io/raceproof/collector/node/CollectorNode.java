package io.raceproof.collector.node;

import io.raceproof.analysis.window.Coverage;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.collector.candidate.CandidateHost;
import io.raceproof.collector.example.ExampleService;
import io.raceproof.collector.example.PeerExamples;
import io.raceproof.collector.ingest.Admission;
import io.raceproof.collector.ingest.FlowController;
import io.raceproof.collector.ingest.Ingestor;
import io.raceproof.collector.ingest.Refusal;
import io.raceproof.collector.log.BatchLog;
import io.raceproof.collector.log.LogScrubber;
import io.raceproof.collector.lookup.LookupClient;
import io.raceproof.collector.lookup.LookupServer;
import io.raceproof.collector.peer.ClusterClock;
import io.raceproof.collector.peer.CpuComparison;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.PeerNetwork;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.peer.Probation;
import io.raceproof.collector.peer.RelayRouter;
import io.raceproof.collector.platform.Platform;
import io.raceproof.collector.platform.Worker;
import io.raceproof.collector.replication.Replicator;
import io.raceproof.collector.replication.StorageQueue;
import io.raceproof.collector.shuffle.LateAccesses;
import io.raceproof.collector.shuffle.ShardHost;
import io.raceproof.collector.shuffle.Shuffler;
import io.raceproof.collector.shuffle.WatermarkBound;
import io.raceproof.collector.window.CoverageGaps;
import io.raceproof.collector.window.EmitterOwner;
import io.raceproof.collector.window.MissingBatchTracker;
import io.raceproof.collector.window.UnrecordedWriterReporter;
import io.raceproof.collector.window.WindowCounter;
import io.raceproof.collector.window.WindowMonitor;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.CollectorHealth;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.cluster.LogRange;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.WindowDefect;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * A whole collector as one single-threaded state machine: it connects the components, routes peer
 * messages through the epoch fence, and drives the timers. All I/O goes through {@link Platform}
 * and {@link PeerNetwork}, so a simulation runs the same code.
 */
public final class CollectorNode {
  private static final long TICK_MICROS = 100_000;
  private static final long MAINTENANCE_MICROS = 1_000_000;
  private static final long MAX_DISK_WAIT_MICROS = 15_000_000;

  /** A peer that has just accepted a copy reports its own repair only with its next progress. */
  private static final long DRAIN_CONFIRMATION_MICROS = 500_000;

  private final CollectorSettings settings;
  private final ClusterClock scheduler;
  private final RelayRouter router;
  private final Peers peers;
  private final Probation probation;
  private final BatchLog log;
  private final Shuffler shuffler;
  private final Replicator replicator;
  private final LogScrubber scrubber;
  private final StorageQueue storage;
  private final Admission admission;
  private final FlowController flow;
  private final Ingestor ingestor;
  private final ShardHost shards;
  private final LateAccesses lateAccesses;
  private final CoverageGaps coverageGaps;
  private final UnrecordedWriterReporter unrecordedWriters;
  private final WatermarkBound formerWatermark = new WatermarkBound();
  private final EmitterOwner owner;
  private final WindowMonitor windows;
  private final WindowCounter windowCounter;
  private final LookupClient lookupClient;
  private final LookupServer lookupServer;
  private final PeerExamples peerExamples;
  private final CandidateHost candidates;
  private final ControllerLink controller;
  private final MissingBatchTracker missingBatches;

  /** When this process first saw the end of a replay. */
  private long recoveredMicros = Long.MAX_VALUE;

  private volatile boolean ready;
  private volatile boolean diskHung;
  private volatile long corruptRecordCount;
  private long undrainedMicros;
  private volatile ClusterMap publishedMap = ClusterMap.EMPTY;
  private volatile BooleanSupplier examplesDrained = () -> true;

  /** Recovers the log, which blocks. Nothing else happens before {@link #startTimers}. */
  public CollectorNode(
      Member self, CollectorSettings settings, Platform system, PeerNetwork network)
      throws IOException {
    this.settings = settings;
    scheduler = new ClusterClock(system.scheduler());
    Platform platform = system.withScheduler(scheduler);

    router = new RelayRouter(self, network, scheduler, this::dispatchMessage);
    peers = new Peers(self, router, scheduler);
    probation =
        new Probation(peers, new CpuComparison(scheduler, platform.createWorker("cpu-test")));
    log = new BatchLog(platform, settings.maxLogBytes(), settings.getRetentionMicros());
    shuffler = new Shuffler(platform, settings, log, peers);
    replicator = new Replicator(platform, settings, log, peers, shuffler);
    scrubber = new LogScrubber(platform, log, replicator::reportUnreadable);
    shuffler.setUnreadableListener(replicator::reportUnreadable);
    Worker viewWorker = platform.createWorker("views");
    owner =
        new EmitterOwner(peers, platform.createWorker("seals"), settings.getWindowDeadlineMicros());
    windows = new WindowMonitor(peers, viewWorker);
    windowCounter = new WindowCounter(peers, viewWorker, scheduler.getWallMicros());
    lookupClient = new LookupClient(peers, scheduler);
    peerExamples =
        new PeerExamples(
            member -> peers.isActive(member.incarnation()),
            ids -> peers.announceExamples(new PeerMessage.ExamplesStored(ids)));
    lateAccesses = new LateAccesses(settings);
    coverageGaps = new CoverageGaps(scheduler);
    unrecordedWriters = new UnrecordedWriterReporter(peers, windows, lookupClient, coverageGaps);
    candidates =
        new CandidateHost(
            platform,
            settings,
            peers,
            lookupClient,
            lateAccesses::overlapsWitness,
            coverageGaps::addGap);
    shards =
        new ShardHost(
            peers,
            settings,
            platform::createWorker,
            lateAccesses,
            candidates::addWitness,
            candidates::addTally);
    lookupServer =
        new LookupServer(
            log,
            peers,
            platform.createWorker("lookup"),
            platform.createWorker("search"),
            settings.memoryBytes() / 64,
            replicator::reportUnreadable);
    controller =
        new ControllerLink(
            platform,
            peers,
            owner,
            candidates.getConsumers(),
            this::installMap,
            this::getStatus,
            this::getHealth);
    missingBatches = new MissingBatchTracker(peers, settings, controller::requestRebuild);
    storage = new StorageQueue(replicator::storeBatch, scheduler, settings.getQueueBytes());
    admission = new Admission(storage, peers, log, replicator, scheduler);
    flow = new FlowController(admission, storage, peers, settings);
    ingestor = new Ingestor(peers, admission, flow, storage, controller::registerEmitter);
    controller.setConnectedEmitters(ingestor::listEmitters);
  }

  public void startTimers() {

    scheduler.repeatTask(TICK_MICROS, this::runTick);
    scheduler.repeatTask(MAINTENANCE_MICROS, this::runMaintenance);
  }

  /**
   * Starts to keep example traces in {@code directory}. Call it before the node receives batches.
   */
  public ExampleService startExampleService(Path directory, Platform platform) throws IOException {
    ExampleService examples =
        new ExampleService(
            directory,
            platform.scheduler(),
            platform.createWorker("examples"),
            (keys, onResult) ->
                lookupClient.startLookup(
                    keys,
                    found -> onResult.accept(found.events()),
                    () -> onResult.accept(List.of())),
            shards::findLatestReads,
            peerExamples);
    log.setAppendListener(examples::observeBatch);
    return examples;
  }

  public LookupClient getLookupClient() {
    return lookupClient;
  }

  /** Returns the newest map that this collector knows. Thread-safe. */
  public ClusterMap getMap() {
    return publishedMap;
  }

  /** Makes a drain also wait for {@code condition}, which must not block. Thread-safe. */
  public void setExamplesDrained(BooleanSupplier condition) {
    examplesDrained = condition;
  }

  /** Whether every batch has had all its copies since this collector joined. Thread-safe. */
  public boolean isReady() {
    return ready;
  }

  /**
   * Whether an append to the log, or a read of it, has lasted over {@link #MAX_DISK_WAIT_MICROS}.
   * Thread-safe.
   */
  public boolean isDiskHung() {
    return diskHung;
  }

  /** See {@link BatchLog#getCorruptRecordCount}. Thread-safe. */
  public long getCorruptRecordCount() {
    return corruptRecordCount;
  }

  /** See {@link ShardHost#getPairedAccessCount}. Thread-safe. */
  public long getPairedAccessCount() {
    return shards.getPairedAccessCount();
  }

  public Ingestor getIngestor() {
    return ingestor;
  }

  public void handleMessage(Member sender, PeerMessage message) {
    router.receiveMessage(sender, message);
  }

  private void dispatchMessage(Member sender, PeerMessage message) {
    if (message instanceof PeerMessage.Progress progress) {
      peers.getMonitor().recordProgress(sender, progress);
      flow.recordLoad(sender, progress.load());
    }

    if (message instanceof PeerMessage.CopyRequest request) {
      replicator.handleRequest(sender, request);
    } else if (message instanceof PeerMessage.CopyReply reply) {
      replicator.handleReply(sender, reply);
    } else if (message instanceof PeerMessage.CopiesLost loss) {
      replicator.handleLoss(loss);
    } else if (message instanceof PeerMessage.StandbyRequest) {
      replicator.offerStandby(sender);
    } else if (message instanceof PeerMessage.StandbyOffer) {
      replicator.addStandby(sender);
    } else if (message instanceof PeerMessage.LoadProbe probe) {
      probation.handleProbe(sender, probe);
    } else if (message instanceof PeerMessage.LoadProbeReply reply) {
      probation.handleReply(sender, reply);
    } else if (message instanceof PeerMessage.ExamplesStored stored) {
      peerExamples.addAnnouncement(sender, stored.ids(), scheduler.getMonotonicMicros());
    } else if (message instanceof PeerMessage.MapUpdate update) {
      installMap(update.map());
    } else if (message instanceof PeerMessage.Fenced fenced) {
      if (fenced.epoch() < peers.getEpoch()) {
        peers.sendMessage(sender, new PeerMessage.MapUpdate(peers.getMap()));
      } else if (fenced.epoch() == peers.getEpoch()) {
        handleFenced(sender, fenced);
      }
    }
  }

  private void handleFenced(Member sender, PeerMessage.Fenced message) {
    if (message instanceof PeerMessage.ShuffleRequest request) {
      shards.handleRequest(sender, request);
      request.receipts().forEach(owner.getSeals()::addReceipt);
    } else if (message instanceof PeerMessage.ShuffleReply reply) {
      shuffler.handleReply(sender, reply);
    } else if (message instanceof PeerMessage.Progress progress) {
      peers.recordProgress(sender, progress);
    } else if (message instanceof PeerMessage.CoverageRequest request) {
      owner.handleRequest(sender, request);
    } else if (message instanceof PeerMessage.CoverageReply reply) {
      windows.handleReply(sender, reply);
    } else if (message instanceof PeerMessage.LookupRequest request) {
      lookupServer.handleRequest(sender, request);
    } else if (message instanceof PeerMessage.LookupReply reply) {
      lookupClient.handleReply(sender, reply);
    }
  }

  private void installMap(ClusterMap map) {
    if (map.epoch() <= peers.getEpoch()) {
      return;
    }
    router.setMap(map);
    peers.setMap(map);
    publishedMap = map;
    formerWatermark.startEpoch(map.epoch(), peers.isSelfMember(), scheduler.getWallMicros());
    probation.startEpoch();
    owner.startEpoch();
    windows.startEpoch();
    missingBatches.startEpoch();
    shards.startEpoch();
    candidates.startEpoch();
    lookupClient.startEpoch();
    replicator.startEpoch();
    shuffler.startEpoch();
    unrecordedWriters.startEpoch(settings.getRetentionMicros());
    flow.startEpoch();
    ingestor.startEpoch();
    peers.broadcastMessage(new PeerMessage.MapUpdate(map));
  }

  private void runTick() {
    scheduler.correctOffset(peers.isSelfMember() ? peers.getMap().collectors().size() : 0);
    peers.getMonitor().judgePeers();
    probation.sendProbes(log.getWrittenBytes());
    probation.checkAnalysis(shards.isBehind(), shards.getCpuShare());
    if (!mustLeaveMap()) {
      controller.sendHeartbeatIfDue();
    }
    replicator.advanceCopies();
    scrubber.advanceScrub(peers.isAnyCollectorShortOfCapacity());
    corruptRecordCount = log.getCorruptRecordCount();
    diskHung =
        Math.max(log.measureWaitMicros(), scrubber.measureReadMicros()) > MAX_DISK_WAIT_MICROS;
    if (!ready
        && peers.isSelfMember()
        && (settings.copyCount() == 1
            || peers.isEveryCollector(progress -> !progress.repairing()))) {
      ready = true;
    }
    if (!isHandedOver()) {
      undrainedMicros = scheduler.getMonotonicMicros();
    }
    shuffler.sendRounds(Math.min(missingBatches.getPinnedMicros(), controller.getReportedMicros()));
    admission.updateDelays();
    flow.updateFlow(shuffler.measureUnfinishedMicros(), shards.getUnfinishedMicros());
    if (peers.isSelfMember()) {
      advanceAnalysis();
      broadcastProgress();
    }
  }

  /**
   * A rebuild waits until every member has replayed its log, which a hung disk prevents. The peers
   * take over the copies of a silent collector, but need two failure domains to store new batches.
   */
  private boolean mustLeaveMap() {
    return diskHung
        && settings.copyCount() > 1
        && peers.getMap().collectors().stream()
                .filter(
                    member ->
                        !member.id().equals(peers.getSelf().id())
                            && peers.isActive(member.incarnation()))
                .map(Member::failureDomain)
                .distinct()
                .count()
            >= 2;
  }

  private void advanceAnalysis() {
    shards.advanceWatermark(unrecordedWriters);
    candidates.advanceWitnesses(windows.getView());
    missingBatches.checkView(windows.getView());
    long awaitedMicros = candidates.getEarliestAwaitedMicros();
    // A witness's related traces may be a horizon older.
    windows.pollCoverageIfDue(
        Math.min(
            awaitedMicros - TimeUnit.MICROSECONDS.convert(settings.horizon()),
            Math.min(
                windowCounter.getOldestOpenMicros(),
                Math.min(missingBatches.getAwaitedMicros(), unrecordedWriters.getAwaitedMicros()))),
        awaitedMicros != Long.MAX_VALUE);
  }

  public LogRange getLogRange() {
    return new LogRange(
        peers.getMaximum(PeerMessage.Progress::deletedThroughMicros), scheduler.getWallMicros());
  }

  private void broadcastProgress() {
    long processedMicros = shuffler.getProcessedMicros();
    long replayedMicros = shuffler.getReplayedMicros();
    long sealedMicros = Math.min(owner.getSealedMicros(), flow.computeSealLimitMicros());
    formerWatermark.recordSeal(sealedMicros);
    long neededMicros =
        Math.min(
            Math.min(
                peers.getMinimum(PeerMessage.Progress::sealedMicros), shards.getAnalyzedMicros()),
            // Only the controller can remember that a deleted batch was analyzed.
            Math.min(candidates.getEarliestPinnedMicros(), controller.getReportedMicros()));
    if (!log.isHalfFull()) {
      neededMicros = Math.min(neededMicros, missingBatches.getPinnedMicros());
    }

    boolean repairing = replicator.isRepairing();
    PeerMessage.Absences absences = missingBatches.getAbsences();
    PeerMessage.Load load = flow.getLoad();
    for (Member member : peers.getMap().collectors()) {
      peers.sendMessage(
          member,
          new PeerMessage.Progress(
              peers.getEpoch(),
              processedMicros,
              replayedMicros,
              sealedMicros,
              neededMicros,
              log.getDeletedThroughMicros(),
              formerWatermark.getBoundMicros(),
              peers.getMonitor().getEchoMicros(member),
              repairing,
              load,
              scheduler.createReading(member.incarnation()),
              PeerMessage.PROTOCOL_VERSION,
              absences,
              shards.getAnalyzedMicros(),
              shuffler.isAnnouncingEmitters(),
              candidates.getAnomalyPinnedMicros()));
    }
  }

  private void runMaintenance() {
    ingestor.rebalanceConnections();
    windowCounter.countWindows(addEviction(windows.getView()), scheduler.getWallMicros());
    owner.refreshStatusView(getRecentMicros());
    long recoveryMicros = TimeUnit.MICROSECONDS.convert(settings.recoveryTime());
    long retainedMicros =
        peers.getMinimum(PeerMessage.Progress::neededMicros) - settings.getRetentionMicros();
    // Witnesses expire by the seals alone, or else old ones would keep pinning the log for each
    // other.
    candidates.evictBefore(
        Math.min(
                peers.getMinimum(PeerMessage.Progress::sealedMicros),
                missingBatches.getPinnedMicros())
            - settings.getRetentionMicros()
            + recoveryMicros,
        log.isHalfFull());
    owner.getSeals().evictBefore(retainedMicros + recoveryMicros / 2);
    // After a restart, peers that are still starting may hold the other half of a race.
    long now = scheduler.getMonotonicMicros();
    if (!peers.isReplaying()) {
      recoveredMicros = Math.min(recoveredMicros, now);
    }
    boolean recovering = now - recoveryMicros < recoveredMicros;
    log.deleteBefore(
        recovering ? 0 : peers.getMinimum(this::getNeededMicros) - settings.getRetentionMicros());
  }

  /** A peer's pin for missing batches must not fill this collector's log. */
  private long getNeededMicros(PeerMessage.Progress progress) {
    return log.isHalfFull() && progress.neededMicros() == missingBatches.getPinnedMicros()
        ? Math.min(
            Math.min(progress.sealedMicros(), progress.replayedMicros()),
            Math.min(candidates.getEarliestPinnedMicros(), controller.getReportedMicros()))
        : progress.neededMicros();
  }

  /** Without second copies, an ejection would make the peer's batches unavailable. */
  private CollectorHealth getHealth() {
    return new CollectorHealth(
        settings.copyCount() > 1 ? peers.getMonitor().getSlowPeerDelayMillis() : Map.of(),
        probation.getPassedMillis(),
        candidates.getOfferBacklog(),
        shards.isRebuilding(),
        flow.isSaturated(),
        probation.isStarved());
  }

  private CollectorStatus getStatus() {
    Refusal refusal = admission.findRefusal();
    CollectorStatus.Ingestion ingestion =
        new CollectorStatus.Ingestion(
            ingestor.getConnectionCount(),
            ingestor.getAcknowledgedEventCount(),
            shuffler.getPendingEventCount(),
            TimeUnit.MICROSECONDS.toMillis(
                scheduler.getWallMicros()
                    - Math.min(shuffler.getProcessedMicros(), shuffler.getReplayedMicros())),
            log.getStoredBytes(),
            log.getWrittenBytes(),
            flow.isSampling(),
            refusal == null ? "" : refusal.getDescription(),
            replicator.countSameZoneBatches(),
            TimeUnit.MICROSECONDS.toMillis(
                scheduler.getWallMicros() - shuffler.getProcessedMicros()));
    long recentMicros = getRecentMicros();
    List<WindowDefect> defects =
        new ArrayList<>(addEviction(owner.getStatusView()).coverage().defects());
    defects.removeIf(defect -> defect.endMicros() < recentMicros);
    defects.addAll(lateAccesses.listDefects());
    defects.addAll(shuffler.listGaps());
    boolean drained =
        isHandedOver()
            && scheduler.getMonotonicMicros() - undrainedMicros >= DRAIN_CONFIRMATION_MICROS;
    return new CollectorStatus(
        ingestion,
        windowCounter.getCounts(),
        owner.getSeals().listProgress(),
        ingestor.listAcknowledgedByEmitter(),
        defects,
        shards.listHotKeys(),
        drained,
        scheduler.isSynchronized() ? scheduler.getWallMicros() : 0,
        ingestor.takeStoreUsages(),
        owner.getSeals().getEvictedBeforeMicros(),
        coverageGaps.listGaps());
  }

  /** Returns the time from which a status lists defects. */
  private long getRecentMicros() {
    return scheduler.getWallMicros() - settings.getRetentionMicros() / 2;
  }

  /** Whether this collector drains, and the others have everything that it stores. */
  private boolean isHandedOver() {
    return peers.isSelfDraining()
        && storage.isEmpty()
        && shuffler.getPendingEventCount() == 0
        && !peers.isReplaying()
        && !replicator.isRepairing()
        && !replicator.isSelfStandby()
        && peers.isEveryCollector(progress -> !progress.repairing())
        && peers.getMap().collectors().stream().allMatch(peers::isResponsive)
        && examplesDrained.getAsBoolean();
  }

  /** An eviction hides races but falsifies no witness, so it affects only the status. */
  private WindowView addEviction(WindowView view) {
    List<WindowDefect> losses =
        shards.listLosses().stream()
            .filter(loss -> loss.endMicros() >= view.coverage().fromMicros())
            .toList();
    return losses.isEmpty()
        ? view
        : new WindowView(
            view.coverage().mergeWith(new Coverage(0, Long.MAX_VALUE, losses)),
            view.expiredBeforeMicros());
  }
}
