package io.raceproof.collector.replication;

import io.raceproof.collector.CollectorSettings;
import io.raceproof.collector.log.BatchLog;
import io.raceproof.collector.log.CopyKey;
import io.raceproof.collector.log.LogEntry;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Platform;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.collector.platform.Worker;
import io.raceproof.collector.shuffle.Shuffler;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.cluster.Member;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps two durable copies of every retained batch, and at least one live owner. When a collector
 * dies or drains, each holder of a surviving copy takes over the batch and copies it again. A batch
 * whose copies share a zone is copied again once another zone stores copies. Confined to the
 * collector's thread.
 */
public final class Replicator {
  private static final int MAX_REPAIR_WINDOW_BYTES = 4 << 20;
  private static final int MIN_REPAIR_WINDOW_BYTES = 16 << 10;

  /** A longer round trip shows a queue, in which new batches would wait behind the repair. */
  private static final long MAX_REPAIR_DELAY_MICROS = 500_000;

  /** One tick's copies go to one peer, and new batches wait behind them. */
  private static final int REPAIR_BYTES_PER_TICK = 1 << 20;

  private static final int BUSY_REPAIR_BYTES_PER_TICK = 256 << 10;

  /** Small batches cost CPU rather than bandwidth. */
  private static final int REPAIR_COUNT_PER_TICK = 512;

  private static final int BUSY_REPAIR_COUNT_PER_TICK = 128;

  private static final long MAX_COPY_WAIT_MICROS = 2_000_000;

  private final BatchLog log;
  private final Peers peers;
  private final Shuffler shuffler;
  private final CollectorSettings settings;
  private final Scheduler scheduler;
  private final Worker reader;
  private final Worker verifier;
  private final CopySender sender;
  private final Standbys standbys;

  private final Deque<LogEntry> repairQueue = new ArrayDeque<>();
  private final Set<LogEntry> unrepaired = new HashSet<>();

  /** The batches that this collector has copied to a peer in its own zone, oldest copy first. */
  private final Deque<LogEntry> sameZoneEntries = new ArrayDeque<>();

  /** The part of {@code unrepaired} that came from {@code sameZoneEntries}. */
  private final Set<LogEntry> zoneRepairs = new HashSet<>();

  private final Map<Member, List<Long>> storedCopyIds = new LinkedHashMap<>();
  private final List<BatchId> unreadableIds = new ArrayList<>();
  private final Set<Long> seenIncarnations = new HashSet<>();

  /** The requests that wait for each append. Two holders may send one batch at the same time. */
  private final Map<CopyKey, List<Requester>> requestersByCopy = new HashMap<>();

  private long repairBytesInFlight;

  /** Grows with each confirmed copy, and halves at each tick at which the link has a queue. */
  private long repairWindowBytes = MIN_REPAIR_WINDOW_BYTES;

  private boolean firstEpoch = true;

  private record Requester(Member primary, long copyId) {}

  public Replicator(
      Platform platform, CollectorSettings settings, BatchLog log, Peers peers, Shuffler shuffler) {
    this.log = log;
    this.peers = peers;
    this.shuffler = shuffler;
    this.settings = settings;
    this.scheduler = platform.scheduler();
    this.reader = platform.createWorker("repair");
    this.verifier = platform.createWorker("verify");
    this.standbys = new Standbys(peers);
    this.sender = new CopySender(peers, scheduler, standbys);
  }

  /** Stores an emitter's batch. Runs {@code onDurable} once every configured copy is fsynced. */
  public void storeBatch(Batch batch, Runnable onDurable, Runnable onFailure) {
    long receivedMicros = scheduler.getWallMicros();
    // After a longer wait for one copy, retention might delete the other before analysis.
    long expiryMicros = scheduler.getMonotonicMicros() + settings.getRetentionMicros() / 2;
    PendingBatch pending =
        new PendingBatch(
            () -> (scheduler.getMonotonicMicros() < expiryMicros ? onDurable : onFailure).run());
    log.appendBatch(
        batch,
        receivedMicros,
        entry -> {
          entry.markOwned();
          shuffler.addBatch(entry, batch);
          pending.entry = entry;
          pending.completeCopy();
        },
        onFailure);
    if (settings.copyCount() > 1) {
      sender.sendCopy(
          batch.bytes(),
          receivedMicros,
          partner -> {
            pending.partner = partner;
            pending.completeCopy();
          });
    }
  }

  public void handleRequest(Member primary, PeerMessage.CopyRequest request) {
    Batch batch = Batch.decode(request.batch());
    LogEntry existing = log.findCopy(batch.header().id(), request.receivedMicros());
    if (existing == null) {
      appendCopy(primary, request, batch);
      return;
    }
    // The index does not show that the record is still intact.
    Runnable replace =
        () -> {
          log.markUnreadable(existing);
          appendCopy(primary, request, batch);
        };
    verifier.submitTask(
        () -> log.readBatch(existing) != null,
        intact -> {
          if (intact) {
            acceptCopy(existing, primary, request.copyId());
          } else {
            replace.run();
          }
        },
        failure -> replace.run());
  }

  private void appendCopy(Member primary, PeerMessage.CopyRequest request, Batch batch) {
    CopyKey key = new CopyKey(batch.header().id(), request.receivedMicros());
    List<Requester> requesters = requestersByCopy.computeIfAbsent(key, unused -> new ArrayList<>());
    requesters.add(new Requester(primary, request.copyId()));
    if (requesters.size() > 1) {
      return;
    }
    Runnable refuse =
        () -> {
          requestersByCopy.remove(key);
          requesters.forEach(
              each ->
                  peers.sendMessage(
                      each.primary, new PeerMessage.CopyReply(List.of(each.copyId), false)));
        };
    // The margin over the emitters' limit lets accepted batches finish before new ones start.
    if (log.isFull()
        || log.getPendingBytes() > 2 * settings.getQueueBytes()
        || (log.measureWaitMicros() > MAX_COPY_WAIT_MICROS
            && log.getPendingBytes() > StorageQueue.NEGLIGIBLE_BYTES)
        || (peers.isSelfDraining() && !standbys.isSelfStandby())) {
      refuse.run();
      return;
    }
    log.appendBatch(
        batch,
        request.receivedMicros(),
        entry -> {
          requestersByCopy.remove(key);
          requesters.forEach(each -> acceptCopy(entry, each.primary, each.copyId));
        },
        refuse);
  }

  public void handleReply(Member peer, PeerMessage.CopyReply reply) {
    sender.handleReply(peer, reply);
  }

  /**
   * Has the other holders of {@code entry}'s batch take it over, because this copy is unreadable.
   */
  public void reportUnreadable(LogEntry entry) {
    if (!entry.isDeleted()) {
      log.markUnreadable(entry);
      unreadableIds.add(entry.getBatchId());
    }
  }

  public void handleLoss(PeerMessage.CopiesLost loss) {
    Set<BatchId> ids = Set.copyOf(loss.batchIds());
    for (LogEntry entry :
        log.listEntries(
            entry ->
                !(entry.isOwned() && entry.isUnreadable()) && ids.contains(entry.getBatchId()))) {
      takeOverBatch(entry);
    }
  }

  /**
   * Takes over the batches of departed collectors. Call it before the shuffler starts the epoch.
   */
  public void startEpoch() {
    // Any collector that this process has seen alive may hold the other copy of a recovered batch.
    // So may one that lost its disk before this process started.
    boolean repairsRecovered =
        seenIncarnations.removeIf(incarnation -> !peers.isActive(incarnation))
            || peers.isSelfDraining()
            || firstEpoch;
    firstEpoch = false;
    sender.startEpoch();
    for (LogEntry entry :
        log.listEntries(
            entry ->
                hasLostPartner(entry)
                    || (repairsRecovered
                        && entry.getPartnerIncarnation() == LogEntry.NO_PARTNER))) {
      entry.markOwned();
      queueRepair(entry);
    }
    if (peers.isSelfDraining()) {
      // The partner repairs these too, but its copy may be corrupt.
      log.listEntries(entry -> !entry.isUnreadable()).forEach(this::queueRepair);
    }
    sender.rotateTarget(log.estimateDelayMicros());
  }

  /** Resends overdue copies and continues the repair. */
  public void advanceCopies() {
    if (settings.copyCount() > 1 && standbys.refreshStandbys()) {
      log.listEntries(this::hasLostPartner).forEach(this::takeOverBatch);
    }

    peers.getMap().collectors().stream()
        .filter(peers::isResponsive)
        .map(Member::incarnation)
        .filter(peers::isActive)
        .forEach(seenIncarnations::add);
    if (!unreadableIds.isEmpty()) {
      peers.broadcastMessage(new PeerMessage.CopiesLost(List.copyOf(unreadableIds)));
      unreadableIds.clear();
    }
    sender.rotateTarget(log.estimateDelayMicros());
    while (!sameZoneEntries.isEmpty()
        && (sameZoneEntries.getFirst().isDeleted() || sender.reachesOtherZone())) {
      LogEntry entry = sameZoneEntries.removeFirst();
      if (!entry.isDeleted()) {
        queueRepair(entry);
        zoneRepairs.add(entry);
      }
    }
    List<LogEntry> entries = new ArrayList<>();
    // Reports wait for the replay, but not for the repair.
    boolean busy =
        peers.isAnyCollectorBusy()
            || peers
                .streamProgress()
                .anyMatch(progress -> progress.replayedMicros() != Long.MAX_VALUE);
    if (unrepaired.isEmpty() || sender.getTargetDelayMicros() > MAX_REPAIR_DELAY_MICROS) {
      // Saturated CPUs lengthen the round trip too, but the link has just carried this much.
      long floorBytes =
          Math.min(MAX_REPAIR_WINDOW_BYTES, MIN_REPAIR_WINDOW_BYTES + sender.getRecentBytes());
      repairWindowBytes = Math.max(floorBytes, repairWindowBytes / 2);
    }
    long limitBytes =
        Math.min(
            repairWindowBytes,
            repairBytesInFlight + (busy ? BUSY_REPAIR_BYTES_PER_TICK : REPAIR_BYTES_PER_TICK));
    int limitCount = busy ? BUSY_REPAIR_COUNT_PER_TICK : REPAIR_COUNT_PER_TICK;
    while (entries.size() < limitCount
        && !repairQueue.isEmpty()
        && (repairQueue.getFirst().isDeleted()
            || (sender.hasTarget() && repairBytesInFlight < limitBytes))) {
      LogEntry entry = repairQueue.removeFirst();
      if (entry.isDeleted()) {
        unrepaired.remove(entry);
        zoneRepairs.remove(entry);
      } else {
        entries.add(entry);
        repairBytesInFlight += entry.getLength();
      }
    }
    entries.forEach(
        entry ->
            reader.submitTask(
                () -> Optional.ofNullable(log.readBatch(entry)),
                batch ->
                    batch.ifPresentOrElse(
                        intact -> repairEntry(entry, intact), () -> failRepair(entry)),
                failure -> failRepair(entry)));
  }

  /** Whether a new batch could get all its copies. */
  public boolean canStoreCopies() {
    return settings.copyCount() == 1 || sender.hasTarget();
  }

  /** Answers a collector that has no active peer for its second copies. */
  public void offerStandby(Member requester) {
    standbys.offerStandby(requester);
  }

  /**
   * Whether another collector depends on this one for its second copies, even if this one drains.
   */
  public boolean isSelfStandby() {
    return standbys.isSelfStandby();
  }

  public void addStandby(Member member) {
    standbys.addStandby(member);
  }

  public boolean isRepairing() {
    return !unrepaired.isEmpty();
  }

  /** Returns how many of this collector's batches have their other copy in the same zone. */
  public int countSameZoneBatches() {
    return sameZoneEntries.size() + zoneRepairs.size();
  }

  private void acceptCopy(LogEntry entry, Member primary, long copyId) {
    entry.setPartnerIncarnation(primary.incarnation());
    if (hasLostPartner(entry)) {
      takeOverBatch(entry);
    }
    confirmCopy(primary, copyId);
  }

  private void takeOverBatch(LogEntry entry) {
    if (!entry.isOwned()) {
      entry.markOwned();
      shuffler.replayBatch(entry);
    }
    queueRepair(entry);
  }

  /** Answers all requests of one group commit in one message per peer. */
  private void confirmCopy(Member primary, long copyId) {
    if (storedCopyIds.isEmpty()) {
      scheduler.scheduleTask(
          0,
          () -> {
            storedCopyIds.forEach(
                (member, ids) -> peers.sendMessage(member, new PeerMessage.CopyReply(ids, true)));
            storedCopyIds.clear();
          });
    }
    storedCopyIds.computeIfAbsent(primary, unused -> new ArrayList<>()).add(copyId);
  }

  private boolean hasLostPartner(LogEntry entry) {
    return entry.getPartnerIncarnation() != LogEntry.NO_PARTNER
        && !peers.isActive(entry.getPartnerIncarnation())
        && !(entry.isOwned() && standbys.isStandby(entry.getPartnerIncarnation()));
  }

  private void assignPartner(LogEntry entry, Member partner) {
    entry.setPartnerIncarnation(partner.incarnation());
    if (hasLostPartner(entry)) {
      queueRepair(entry);
    } else if (!peers.isInOtherZone(partner)) {
      sameZoneEntries.add(entry);
    }
  }

  private void queueRepair(LogEntry entry) {
    if (unrepaired.add(entry)) {
      // Newest first: analysis may not have passed those batches yet.
      repairQueue.addFirst(entry);
    }
  }

  private void repairEntry(LogEntry entry, Batch batch) {
    sender.sendCopy(
        batch.bytes(),
        entry.getReceivedMicros(),
        partner -> {
          repairWindowBytes =
              Math.min(MAX_REPAIR_WINDOW_BYTES, repairWindowBytes + entry.getLength());
          finishRepair(entry);
          assignPartner(entry, partner);
        });
  }

  private void failRepair(LogEntry entry) {
    finishRepair(entry);
    if (!entry.isUnreadable()) {
      reportUnreadable(entry);
    }
  }

  private void finishRepair(LogEntry entry) {
    repairBytesInFlight -= entry.getLength();
    unrepaired.remove(entry);
    zoneRepairs.remove(entry);
  }

  /** A new batch whose copies complete in either order. */
  private final class PendingBatch {
    final Runnable onDurable;
    int missingCopyCount = settings.copyCount();
    @Nullable LogEntry entry;
    @Nullable Member partner;

    PendingBatch(Runnable onDurable) {
      this.onDurable = onDurable;
    }

    void completeCopy() {
      if (--missingCopyCount == 0) {
        if (partner != null) {
          assignPartner(Objects.requireNonNull(entry), partner);
        }
        onDurable.run();
      }
    }
  }
}
