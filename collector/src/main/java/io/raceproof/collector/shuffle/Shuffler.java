package io.raceproof.collector.shuffle;

import io.raceproof.collector.CollectorSettings;
import io.raceproof.collector.log.BatchLog;
import io.raceproof.collector.log.LogEntry;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Platform;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.collector.platform.Worker;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.WindowDefect;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Delivers owned batches to their shards and receipts to their emitters' owners. A new epoch needs
 * all receipts again, and the accesses of the partitions that moved. Old batches take a pipeline of
 * their own, so that new ones never wait behind them. Confined to the collector's thread.
 */
public final class Shuffler {
  /** The windows of this much processed time may still be awaited, so their receipts go first. */
  private static final long RECENT_MICROS = 3_000_000;

  /** A round waits for the slowest collector, so the replay is bound by latency with fewer. */
  private static final int REPLAY_ROUND_COUNT = 12;

  private static final int MIN_REPLAY_ROUND_COUNT = 2;

  /**
   * A shorter wait of new batches is latency, and no backlog. From it on, each tick halves the
   * replay's rounds in flight.
   */
  private static final long MIN_BACKLOG_MICROS = 1_200_000;

  /** Limits a replay's rounds to a quarter of the thread that acknowledges batches. */
  private static final int REPLAY_PAUSE_FACTOR = 3;

  /** A rebuild holds the rounds of a replay for as long as it is behind. */
  private static final long MAX_REPLAY_RESEND_MICROS = 8_000_000;

  /** How long a replay lets the new batches catch up first, unless those wait for credits. */
  private static final long MAX_YIELD_MICROS = 2_000_000;

  private final BatchLog log;
  private final Peers peers;
  private final Scheduler scheduler;
  private final ShufflePipeline live;
  private final ShufflePipeline replay;

  /**
   * What this collector had not delivered when it returned to the map. The others' watermark has
   * passed it, and its partners leave the shards in time, so it does not wait for {@link #replay}.
   */
  private final ShufflePipeline backlog;

  /**
   * The receipts of the replayed batches that an earlier epoch has delivered, newest first. The
   * witnesses that it found then wait for no rebuild.
   */
  private final ShufflePipeline receipts;

  /**
   * The newest receipt of each emitter that has no batch in {@link #live}. A restored roster may
   * lack such an emitter, so no window is decided before its owner has this receipt.
   */
  private final ShufflePipeline lastReceipts;

  private final BackfillLimit backfillLimit;
  private boolean wasMember;
  private Consumer<LogEntry> onUnreadable = entry -> {};
  private long nextRoundId;
  private long replayIdleMicros;
  private int replayRoundCount = REPLAY_ROUND_COUNT;
  private long liveLagMicros;

  /**
   * Batches received earlier were processed by all collectors, or by this one's previous process.
   */
  private long clusterProcessedMicros;

  public Shuffler(Platform platform, CollectorSettings settings, BatchLog log, Peers peers) {
    this.log = log;
    this.peers = peers;
    this.scheduler = platform.scheduler();
    this.live = createPipeline(platform.createWorker("shuffle"), settings);
    Worker replayReader = platform.createWorker("replay");
    this.replay = createReplayPipeline(replayReader, settings);
    this.backlog = createReplayPipeline(replayReader, settings);
    Worker receiptReader = platform.createWorker("receipts");
    this.receipts = createReplayPipeline(receiptReader, settings);
    this.lastReceipts = createPipeline(receiptReader, settings);
    this.backfillLimit = new BackfillLimit(platform, peers, settings);
    this.replayIdleMicros = scheduler.getMonotonicMicros();
    this.clusterProcessedMicros = scheduler.getWallMicros();
  }

  /** Sets the listener for owned copies that the log cannot read back. */
  public void setUnreadableListener(Consumer<LogEntry> listener) {
    onUnreadable = listener;
  }

  public void addBatch(LogEntry entry, Batch batch) {
    live.addBatch(entry, batch);
  }

  /** Queues a batch that another collector owned until now. */
  public void replayBatch(LogEntry entry) {
    live.replayBatch(entry);
  }

  public void startEpoch() {
    long recentMicros = Math.min(clusterProcessedMicros - RECENT_MICROS, live.getOldestMicros());
    List<LogEntry> recentEntries =
        log.listEntries(entry -> entry.isOwned() && entry.getReceivedMicros() >= recentMicros);
    live.startEpoch(recentEntries);
    List<LogEntry> oldEntries =
        log.listEntries(entry -> entry.isOwned() && entry.getReceivedMicros() < recentMicros);
    replay.startEpoch(oldEntries);
    long skippedMicros = peers.isSelfMember() ? backfillLimit.selectSkippedMicros(oldEntries) : 0;
    replay.skipAccessesThrough(skippedMicros);
    List<LogEntry> deliveredNewestFirst =
        oldEntries.stream()
            .filter(
                entry ->
                    entry.getShuffledEpoch() > 0
                        || entry.getReceivedMicros() < backfillLimit.getAnalyzedMicros())
            .sorted(Comparator.comparingLong(LogEntry::getReceivedMicros).reversed())
            .toList();
    receipts.startReceipts(
        deliveredNewestFirst.stream()
            .filter(entry -> entry.getReceivedMicros() > skippedMicros)
            .toList());
    Set<Long> emitterIds = new HashSet<>();
    recentEntries.forEach(entry -> emitterIds.add(entry.getBatchId().emitterId()));
    lastReceipts.startReceipts(
        deliveredNewestFirst.stream()
            .filter(entry -> emitterIds.add(entry.getBatchId().emitterId()))
            .toList());
    backlog.startEpoch(List.of());
    if (peers.isSelfMember() && !wasMember) {
      live.moveBatchesBefore(scheduler.getWallMicros() - RECENT_MICROS, backlog);
    }
    wasMember = peers.isSelfMember();
  }

  /** The next replay resends all accesses from a retention before {@code pinnedMicros} on. */
  public void sendRounds(long pinnedMicros) {
    clusterProcessedMicros =
        Math.max(clusterProcessedMicros, peers.getMinimum(PeerMessage.Progress::processedMicros));
    backfillLimit.updateProgress(pinnedMicros);
    live.sendRounds();
    lastReceipts.sendRounds();
    sendReplayRounds();
  }

  public void handleReply(Member sender, PeerMessage.ShuffleReply reply) {
    live.handleReply(sender, reply);
    replay.handleReply(sender, reply);
    backlog.handleReply(sender, reply);
    receipts.handleReply(sender, reply);
    lastReceipts.handleReply(sender, reply);
  }

  /** Whether some emitter of the log may still be unknown to its owner in this epoch. */
  public boolean isAnnouncingEmitters() {
    return lastReceipts.getOldestMicros() != Long.MAX_VALUE;
  }

  /**
   * Returns the receive time before which every owned batch outside the replay has been confirmed.
   */
  public long getProcessedMicros() {
    return Math.min(scheduler.getWallMicros(), live.getOldestMicros());
  }

  /** Returns the receive time that the replay has reached, or {@link Long#MAX_VALUE} after it. */
  public long getReplayedMicros() {
    return Math.min(replay.getOldestMicros(), backlog.getOldestMicros());
  }

  /**
   * Returns {@link #getProcessedMicros} if new batches wait for lack of capacity, or else {@link
   * Long#MAX_VALUE}. Call it at every tick.
   */
  public long measureUnfinishedMicros() {
    liveLagMicros = live.measureLagMicros();
    return liveLagMicros > MIN_BACKLOG_MICROS ? getProcessedMicros() : Long.MAX_VALUE;
  }

  /** Returns the time whose accesses a recent replay has left out. */
  public List<WindowDefect> listGaps() {
    return backfillLimit.listGaps();
  }

  public long getPendingEventCount() {
    return live.getPendingEventCount() + backlog.getPendingEventCount();
  }

  private void sendReplayRounds() {
    long now = scheduler.getMonotonicMicros();
    if (getReplayedMicros() == Long.MAX_VALUE) {
      replayIdleMicros = now;
    }
    boolean yields =
        peers.isClusterOverloaded()
            || (now - replayIdleMicros < MAX_YIELD_MICROS
                && (!peers.isEveryCollector(progress -> true) || peers.isAnyCollectorBusy()));
    replayRoundCount =
        liveLagMicros > MIN_BACKLOG_MICROS
            ? Math.max(MIN_REPLAY_ROUND_COUNT, replayRoundCount / 2)
            : Math.min(REPLAY_ROUND_COUNT, replayRoundCount + 1);
    for (ShufflePipeline pipeline : List.of(receipts, backlog, replay)) {
      pipeline.setMaxRoundCount(yields ? 1 : replayRoundCount);
      pipeline.sendRounds();
    }
  }

  private ShufflePipeline createReplayPipeline(Worker reader, CollectorSettings settings) {
    ShufflePipeline pipeline = createPipeline(reader, settings);
    pipeline.setPauseFactor(REPLAY_PAUSE_FACTOR);
    pipeline.setMaxResendMicros(MAX_REPLAY_RESEND_MICROS);
    return pipeline;
  }

  private ShufflePipeline createPipeline(Worker reader, CollectorSettings settings) {
    return new ShufflePipeline(
        new ShuffleQueue(log, reader, settings.getQueueBytes()),
        peers,
        scheduler,
        () -> nextRoundId++,
        entry -> onUnreadable.accept(entry));
  }
}
