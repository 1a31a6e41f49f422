package io.raceproof.collector.shuffle;

import io.raceproof.analysis.shard.ResourceShard;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Throttle;
import io.raceproof.collector.platform.Worker;
import io.raceproof.collector.window.UnrecordedWriterReporter;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.OccurrenceTally;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the shards on two threads, so that analysis delays no acknowledgement, and old accesses
 * delay no new ones. A new {@link Shard} is rebuilt on the backfill thread while a provisional one
 * follows the watermark on the live thread, and replaces it there once it has caught up. See
 * journal/analysis-backlog.md. Confined to the collector's thread.
 */
public final class ShardHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardHost.class);
  private static final long MIN_LOGGED_PAUSE_MILLIS = 1000;
  private static final int HOT_KEY_COUNT = 10;

  /** A new epoch resends the batches of about this much time before it as new ones. */
  private static final long RECENT_MICROS = 6_000_000;

  /** A rebuild that is further behind its replay holds the replay's rounds. */
  private static final long MAX_BACKFILL_BACKLOG_MICROS = 5_000_000;

  /** Below this share, the live thread competes with the backfill for a CPU. */
  private static final double MIN_UNCONTENDED_CPU_SHARE = 0.8;

  /** While the backfill yields, it takes one slice in this time. */
  private static final long YIELDING_INTERVAL_MICROS = 500_000;

  private record RoundId(long senderIncarnation, long epoch, long roundId) {}

  /** {@code receivedMicros} is the receive time of its first batch with accesses. */
  private record Round(
      RoundId id, Member sender, PeerMessage.ShuffleRequest request, long receivedMicros) {}

  private final Peers peers;
  private final CollectorSettings settings;
  private final Consumer<Witness> onWitness;
  private final BiConsumer<OccurrenceTally.Key, OccurrenceTally> onTally;
  private final ShardThread live;
  private final ShardThread backfill;
  private final Throttle releaser;
  private final Set<RoundId> queuedRoundIds = new HashSet<>();

  /** A sender has a limited number of unconfirmed rounds, and keeps further batches in its log. */
  private final List<Round> heldRounds = new ArrayList<>();

  /** The epochs whose shards have moved to the live thread. */
  private final Set<Long> rebuiltEpochs = new HashSet<>();

  private Set<Long> rebuildingEpochs = Set.of();

  /** While the shards move between the threads, no other task may reach them. */
  private boolean movingShards;

  /** Since the live thread's last slice. While it is behind, it gets one such round for each. */
  private boolean replayRoundAdded;

  private long assignedEpoch;
  private long recentMicros;
  private long watermarkMicros;
  private long advancedMicros;

  /** {@code workerFactory} creates a worker with the given name. */
  public ShardHost(
      Peers peers,
      CollectorSettings settings,
      Function<String, Worker> workerFactory,
      LateAccesses lateAccesses,
      Consumer<Witness> onWitness,
      BiConsumer<OccurrenceTally.Key, OccurrenceTally> onTally) {
    this.peers = peers;
    this.settings = settings;
    this.onWitness = onWitness;
    this.onTally = onTally;
    releaser = new Throttle(peers.getClock(), this::releaseRounds);
    ShardMemory memory = new ShardMemory(settings);
    Function<String, ShardThread> createThread =
        name ->
            new ShardThread(
                peers,
                workerFactory.apply(name),
                new ShardSet(settings, lateAccesses, memory, peers.getClock()::getMonotonicMicros));
    live = createThread.apply("analysis");
    backfill = createThread.apply("backfill");
  }

  public void startEpoch() {
    heldRounds.forEach(round -> queuedRoundIds.remove(round.id));
    heldRounds.clear();
    live.startEpoch();
    backfill.startEpoch();
    recentMicros = peers.getClock().getWallMicros() - RECENT_MICROS;
    if (!movingShards) {
      assignPartitions();
    }
  }

  /** Adds the accesses of a request of the current epoch, and then confirms it. */
  public void handleRequest(Member sender, PeerMessage.ShuffleRequest request) {
    RoundId id = new RoundId(sender.incarnation(), request.epoch(), request.roundId());
    if (queuedRoundIds.add(id)) {
      heldRounds.add(new Round(id, sender, request, readReceivedMicros(request)));
      releaser.requestRun();
    }
  }

  /** Analyzes the accesses that all emitters have sealed, unless the last advance still runs. */
  public void advanceWatermark(UnrecordedWriterReporter unrecordedWriters) {
    logPause();
    advanceThread(live, unrecordedWriters);
    advanceThread(backfill, unrecordedWriters);
  }

  /** Returns the time through which this epoch's witnesses have been passed on, or 0. */
  public long getAnalyzedMicros() {
    return Math.min(
        live.getAnalyzedMicros(), isRebuilding() ? backfill.getAnalyzedMicros() : Long.MAX_VALUE);
  }

  /**
   * Returns the time that the live thread has reached if it is behind the watermark, or else {@link
   * Long#MAX_VALUE}. A provisional shard does not count: it starts with a backlog, and only finds
   * witnesses earlier, which is worth no sampling.
   */
  public long getUnfinishedMicros() {
    return live.getState().exactUnfinishedMicros();
  }

  /** Whether some partitions have not caught up since this collector acquired them. */
  public boolean isRebuilding() {
    return !rebuildingEpochs.isEmpty();
  }

  /** Whether new accesses wait for the live thread. */
  public boolean isBehind() {
    return live.isBehind();
  }

  /** Returns the {@link Worker#getCpuShare share} of the live thread. */
  public double getCpuShare() {
    return live.getCpuShare();
  }

  /** Returns the total of {@link ResourceShard#takePairedAccessCount}. Thread-safe. */
  public long getPairedAccessCount() {
    return live.getPairedAccessCount() + backfill.getPairedAccessCount();
  }

  /** Returns the times in which accesses may have missed a conflict in this collector's shards. */
  public List<WindowDefect> listLosses() {
    long evictedMicros = findMaximum(ShardSet.State::evictedThroughMicros);
    long failedMicros = findMaximum(ShardSet.State::failedMicros);
    List<WindowDefect> losses = new ArrayList<>();
    if (evictedMicros != 0) {
      losses.add(
          createLoss(
              evictedMicros,
              "evicts accesses before the horizon; it needs a larger heap or more collectors"));
    }
    if (failedMicros != 0) {
      losses.add(
          createLoss(failedMicros, "failed to analyze some accesses; its log has the error"));
    }
    return losses;
  }

  /** Passes on the {@link ResourceShard#listLatestReads latest reads} of this collector's keys. */
  public void findLatestReads(List<Long> keyHashes, Consumer<List<AccessRecord>> onResult) {
    live.submitTask(
        "Listing the latest reads",
        shards ->
            keyHashes.stream()
                .flatMap(keyHash -> shards.listLatestReads(keyHash).stream())
                .toList(),
        onResult,
        () -> {});
  }

  public List<CollectorStatus.HotKey> listHotKeys() {
    return live.getState().hotKeys().stream()
        .sorted(Comparator.comparingLong(CollectorStatus.HotKey::accessesPerSecond).reversed())
        .limit(HOT_KEY_COUNT)
        .toList();
  }

  private void assignPartitions() {
    ClusterMap map = peers.getMap();
    assignedEpoch = map.epoch();
    Map<Long, BitSet> owned = new TreeMap<>();
    for (int partition = 0; partition < map.partitionOwners().size(); partition++) {
      if (map.partitionOwners().get(partition).equals(peers.getSelf().id())) {
        owned
            .computeIfAbsent(map.partitionEpochs().get(partition), unused -> new BitSet())
            .set(partition);
      }
    }
    int ownedCount = owned.values().stream().mapToInt(BitSet::cardinality).sum();
    rebuiltEpochs.retainAll(owned.keySet());
    Map<Long, BitSet> rebuilding = new TreeMap<>(owned);
    rebuilding.keySet().removeAll(rebuiltEpochs);
    rebuildingEpochs = Set.copyOf(rebuilding.keySet());
    long provisionalMicros = recentMicros;
    long now = peers.getClock().getMonotonicMicros();
    live.changeShards(
        shards ->
            shards.assignPartitions(
                owned, ownedCount, epoch -> new Shard(settings, epoch, provisionalMicros, now)));
    backfill.changeShards(
        shards ->
            shards.assignPartitions(
                rebuilding, ownedCount, epoch -> new Shard(settings, epoch, 0, now)));
  }

  private void advanceThread(ShardThread thread, UnrecordedWriterReporter unrecordedWriters) {
    if (movingShards || (thread.equals(backfill) && (!isRebuilding() || mustBackfillYield()))) {
      return;
    }
    thread.advanceShards(
        unrecordedWriters,
        output -> {
          output.tallies().forEach(onTally);
          output.witnesses().forEach(onWitness);
          if (thread.equals(backfill) && backfill.getState().rebuilt()) {
            moveRebuiltShards();
          }
          replayRoundAdded &= !thread.equals(live);
          releaseRounds();
          if (thread.isUnfinished()) {
            advanceThread(thread, unrecordedWriters);
          }
        });
  }

  private boolean mustBackfillYield() {
    return live.isBehind()
        && live.getCpuShare() > 0
        && live.getCpuShare() < MIN_UNCONTENDED_CPU_SHARE
        && backfill.measureAdvanceMicros() < YIELDING_INTERVAL_MICROS;
  }

  /** Each round has reached the backfill thread before this, or reaches the live one after it. */
  private void moveRebuiltShards() {
    movingShards = true;
    backfill.submitTask(
        "Taking the rebuilt shards",
        ShardSet::takeShards,
        rebuilt -> {
          movingShards = false;
          rebuilt.forEach(shard -> shard.logRebuild(peers.getClock().getMonotonicMicros()));
          rebuiltEpochs.addAll(rebuildingEpochs);
          rebuildingEpochs = Set.of();
          live.changeShards(shards -> shards.adoptShards(rebuilt));
          if (assignedEpoch != peers.getEpoch()) {
            assignPartitions();
          }
          releaseRounds();
        },
        () -> movingShards = false);
  }

  /** Adds the held rounds for which the shards have room. */
  private void releaseRounds() {
    if (movingShards || live.getState().bufferFull()) {
      return;
    }
    boolean holdsReplay =
        isRebuilding()
            && peers.isReplaying()
            && backfill.getState().backlogMicros() > MAX_BACKFILL_BACKLOG_MICROS;
    List<Round> rounds = List.copyOf(heldRounds);
    heldRounds.clear();
    for (Round round : rounds) {
      // After a stall, new batches can be older than recentMicros too.
      boolean old =
          round.receivedMicros < Math.min(recentMicros, peers.getProcessedMicros(round.sender));
      if (old && (holdsReplay || (replayRoundAdded && live.isBehind() && peers.isReplaying()))) {
        heldRounds.add(round);
      } else {
        replayRoundAdded |= old;
        addRound(round, isRebuilding() ? List.of(live, backfill) : List.of(live));
      }
    }
  }

  private void addRound(Round round, List<ShardThread> threads) {
    Set<ShardThread> remaining = new HashSet<>(threads);
    for (ShardThread thread : threads) {
      thread.submitTask(
          "Adding a round of " + round.sender.id(),
          shards -> {
            shards.addChunks(round.request.chunks());
            return thread;
          },
          finished -> {
            if (remaining.remove(finished) && remaining.isEmpty()) {
              queuedRoundIds.remove(round.id);
              peers.sendMessage(
                  round.sender, new PeerMessage.ShuffleReply(round.id.epoch, round.id.roundId));
            }
          },
          () -> queuedRoundIds.remove(round.id));
    }
  }

  private static long readReceivedMicros(PeerMessage.ShuffleRequest request) {
    try {
      ChunkReader reader = new ChunkReader(request.chunks());
      return reader.hasChunk() ? reader.readHeader().receivedMicros() : Long.MAX_VALUE;
    } catch (FormatException e) {
      // The shards' threads report it.
      return Long.MAX_VALUE;
    }
  }

  private long findMaximum(ToLongFunction<ShardSet.State> field) {
    return Stream.of(live, backfill)
        .map(ShardThread::getState)
        .mapToLong(field)
        .reduce(0, Math::max);
  }

  private WindowDefect createLoss(long micros, String detail) {
    return new WindowDefect(
        new MissingEvidence(
            MissingEvidence.Cause.EVICTED, 0, -1, -1, peers.getSelf().id() + " " + detail),
        micros,
        micros + TimeUnit.MICROSECONDS.convert(settings.horizon()),
        WindowDefect.Scope.ALL,
        Set.of(),
        true);
  }

  private void logPause() {
    long analyzedMicros = live.getAnalyzedMicros();
    if (analyzedMicros > watermarkMicros) {
      long now = peers.getClock().getMonotonicMicros();
      long pauseMillis = TimeUnit.MICROSECONDS.toMillis(now - advancedMicros);
      if (watermarkMicros > 0 && pauseMillis >= MIN_LOGGED_PAUSE_MILLIS) {
        LOGGER.info("Analysis resumed after {} ms", pauseMillis);
      }
      watermarkMicros = analyzedMicros;
      advancedMicros = now;
    }
  }
}
