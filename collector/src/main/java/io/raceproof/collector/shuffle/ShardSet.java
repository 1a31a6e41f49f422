package io.raceproof.collector.shuffle;

import io.raceproof.analysis.shard.ResourceShard;
import io.raceproof.analysis.shard.ShardLimits;
import io.raceproof.analysis.shard.UnexplainedValueListener;
import io.raceproof.analysis.shard.WitnessListener;
import io.raceproof.analysis.window.Windows;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.AccessView;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.cluster.OccurrenceTally;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The shards of this collector's partitions. The partitions acquired in one epoch share a shard,
 * which started empty then, is rebuilt by that epoch's replay and sees each batch once. Confined to
 * the analysis thread of {@link ShardHost}.
 */
final class ShardSet {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardSet.class);
  private static final int HOT_KEY_COUNT = 10;

  /**
   * A replay is in order of receipt, which follows an access by less than this on a healthy
   * emitter.
   */
  private static final long REPLAY_LAG_MICROS = 3_000_000;

  /** An advance ends after this much work, so that the rounds queued behind it are confirmed. */
  private static final long SLICE_MICROS = 50_000;

  /** The event time that a shard analyzes between two readings of the clock. */
  private static final long STEP_MICROS = 100_000;

  /**
   * A shard that is further behind does not yield. Its senders then lag, which withholds credits
   * and bounds its memory.
   */
  private static final long MAX_BACKLOG_MICROS = 30_000_000;

  /** How long an agent holds a request's events while its seal advances. */
  private static final long AGENT_HOLD_MICROS = 5_000_000;

  /**
   * The cluster's progress, as of the request for an advance.
   *
   * @param formerWatermarkMicros the bound on the watermarks of earlier epochs
   * @param replayedMicros the receive time that the slowest replay has reached
   */
  record Watermark(
      long sealedMicros,
      long formerWatermarkMicros,
      boolean replaying,
      long replayedMicros,
      long monotonicMicros) {}

  /**
   * The result of an advance.
   *
   * @param witnesses those found since the previous advance
   * @param tallies those changed since the previous advance
   * @param unfinishedMicros the time reached by the slowest shard that has yielded, or {@link
   *     Long#MAX_VALUE}
   * @param evictedThroughMicros see {@link ResourceShard#getEvictedThroughMicros}
   */
  record Output(
      List<Witness> witnesses,
      Map<OccurrenceTally.Key, OccurrenceTally> tallies,
      List<CollectorStatus.HotKey> hotKeys,
      long unfinishedMicros,
      long evictedThroughMicros) {}

  private final class Shard implements WitnessListener {
    final long epoch;
    final ResourceShard resources;
    final long createdMicros;
    final BatchIdSet batchIds = new BatchIdSet();
    final OccurrenceCounter occurrences = new OccurrenceCounter();

    /** Former owners may have counted the conflicts through this time. Unknown at first. */
    long countedThroughMicros = Long.MAX_VALUE;

    /** Whether a replay has ended since the shard was created. Later replays do not delay it. */
    boolean rebuilt;

    long analyzedMicros;
    long idsExpiredMicros;
    boolean acceptsChunk;

    Shard(long epoch, long memoryBytes, long createdMicros) {
      this.createdMicros = createdMicros;
      this.epoch = epoch;
      long horizonMicros = TimeUnit.MICROSECONDS.convert(settings.horizon());
      long timelyMicros = settings.getWindowDeadlineMicros() + Windows.LENGTH_MICROS;
      // An access that was in flight for the longest time still needs a horizon of partners.
      long retentionMicros =
          Math.max(
              settings.getRetentionMicros(),
              horizonMicros + timelyMicros + Seal.MAX_IN_FLIGHT_MICROS);
      resources =
          new ResourceShard(
              new ShardLimits(
                  horizonMicros, retentionMicros, timelyMicros + AGENT_HOLD_MICROS, memoryBytes),
              this);
    }

    @Override
    public void onWitness(Witness witness, long occurrenceCount) {
      witnesses.add(witness);
    }

    @Override
    public void onOccurrence(Signature signature, long keyHash, long endMicros) {
      if (ownsKey(keyHash)) {
        occurrences.addOccurrence(signature, keyHash, endMicros, endMicros <= countedThroughMicros);
      }
    }

    boolean ownsKey(long keyHash) {
      return shardsByPartition[ClusterMap.getPartition(keyHash)] == this;
    }
  }

  private final CollectorSettings settings;
  private final LateAccesses lateAccesses;
  private final LongSupplier monotonicClock;
  private final UnpairedAccesses unpairedAccesses;
  private final Shard[] shardsByPartition = new Shard[ClusterMap.PARTITION_COUNT];
  private final List<Witness> witnesses = new ArrayList<>();
  private List<Shard> shards = List.of();

  ShardSet(CollectorSettings settings, LateAccesses lateAccesses, LongSupplier monotonicClock) {
    this.monotonicClock = monotonicClock;
    this.settings = settings;
    this.lateAccesses = lateAccesses;
    this.unpairedAccesses = new UnpairedAccesses(settings);
  }

  void assignPartitions(ClusterMap map, String selfId, long monotonicMicros) {
    List<Integer> owned =
        IntStream.range(0, map.partitionOwners().size())
            .filter(partition -> map.partitionOwners().get(partition).equals(selfId))
            .boxed()
            .toList();
    List<Shard> next = new ArrayList<>();
    Arrays.fill(shardsByPartition, null);
    owned.stream()
        .collect(Collectors.groupingBy(map.partitionEpochs()::get))
        .forEach(
            (epoch, partitions) -> {
              long memoryBytes = settings.memoryBytes() / 2 * partitions.size() / owned.size();
              Shard shard =
                  shards.stream()
                      .filter(existing -> existing.epoch == epoch)
                      .findFirst()
                      .orElseGet(() -> new Shard(epoch, memoryBytes, monotonicMicros));

              shard.resources.setMemoryBytes(memoryBytes);
              partitions.forEach(partition -> shardsByPartition[partition] = shard);
              next.add(shard);
            });
    shards = next;
  }

  /** Adds the chunks that a {@link ChunkWriter} of the current epoch wrote for this collector. */
  void addChunks(Bytes chunks) {
    for (ChunkReader reader = new ChunkReader(chunks); reader.hasChunk(); ) {
      ChunkReader.Header header = reader.readHeader();
      BatchId id = header.id();
      for (Shard shard : shards) {
        shard.acceptsChunk =
            shard.epoch > header.shuffledEpoch()
                && shard.batchIds.addId(id.emitterId(), id.sequence());
      }
      for (int count = header.accessCount(); count > 0; count--) {
        AccessView access = reader.readAccess();
        Shard shard = shardsByPartition[ClusterMap.getPartition(access.getKeyHash())];
        if (shard.acceptsChunk) {
          shard.resources.addAccess(access);
          lateAccesses.observeAccess(id, header.receivedMicros(), access.getEndMicros());
          unpairedAccesses.observeAccess(id, header.receivedMicros(), access);
        }
      }
    }
  }

  /** Analyzes the accesses before the watermark, or as many as fit into one slice. */
  Output advanceShards(Watermark watermark, UnexplainedValueListener valueListener) {
    long sealedMicros = watermark.sealedMicros;
    lateAccesses.advanceTo(sealedMicros);
    witnesses.addAll(unpairedAccesses.takeWitnesses(sealedMicros, this::mayBeRewritten));
    Map<OccurrenceTally.Key, OccurrenceTally> tallies = new LinkedHashMap<>();
    long evictedThroughMicros = 0;
    long unfinishedMicros = Long.MAX_VALUE;
    long deadlineMicros = monotonicClock.getAsLong() + SLICE_MICROS;
    for (Shard shard : shards) {
      if (!advanceShard(shard, watermark, deadlineMicros)) {
        unfinishedMicros = Math.min(unfinishedMicros, shard.analyzedMicros);
      }
      shard.occurrences.drainChanges(tallies);
      // A replay may still bring any write.
      if (!watermark.replaying) {
        shard.resources.checkUnexplainedValues(valueListener, shard::ownsKey);
      }
      evictedThroughMicros =
          Math.max(evictedThroughMicros, shard.resources.getEvictedThroughMicros());
    }
    Output output =
        new Output(
            List.copyOf(witnesses), tallies, listHotKeys(), unfinishedMicros, evictedThroughMicros);
    witnesses.clear();
    return output;
  }

  /** See {@link ResourceShard#listLatestReads}. Empty for a key of another collector. */
  List<AccessRecord> listLatestReads(long keyHash) {
    return shards.stream()
        .flatMap(shard -> shard.resources.listLatestReads(keyHash).stream())
        .toList();
  }

  /** Returns false if the shard has yielded before the watermark. */
  private boolean advanceShard(Shard shard, Watermark watermark, long deadlineMicros) {
    long sealedMicros = watermark.sealedMicros;
    if (sealedMicros > 0 && shard.countedThroughMicros == Long.MAX_VALUE) {
      shard.countedThroughMicros = watermark.formerWatermarkMicros - ResourceShard.LOOKAHEAD_MICROS;
    }
    if (!shard.rebuilt && !watermark.replaying) {
      shard.rebuilt = true;
      LOGGER.info(
          "Rebuilt the partitions of epoch {} in {} ms",
          shard.epoch,
          TimeUnit.MICROSECONDS.toMillis(watermark.monotonicMicros - shard.createdMicros));
    }
    long targetMicros =
        shard.rebuilt
            ? sealedMicros
            : Math.min(sealedMicros, watermark.replayedMicros - REPLAY_LAG_MICROS);
    do {
      long stepMicros =
          Math.min(
              targetMicros,
              Math.max(shard.analyzedMicros + STEP_MICROS, targetMicros - MAX_BACKLOG_MICROS));
      shard.resources.advanceTo(stepMicros);
      shard.analyzedMicros = Math.max(shard.analyzedMicros, stepMicros);
    } while (shard.analyzedMicros < targetMicros && monotonicClock.getAsLong() < deadlineMicros);
    if (shard.rebuilt) {
      shard.occurrences.evictBefore(sealedMicros - 2 * settings.getRetentionMicros());
    }
    if (sealedMicros > shard.idsExpiredMicros + 4 * settings.getRetentionMicros()) {
      shard.idsExpiredMicros = sealedMicros;
      shard.batchIds.expireOldIds();
    }
    return shard.analyzedMicros >= targetMicros;
  }

  private boolean mayBeRewritten(long patternId) {
    return shards.stream().anyMatch(shard -> shard.resources.isRewritten(patternId))
        || shards.stream().noneMatch(shard -> shard.resources.hasSeenPattern(patternId));
  }

  private List<CollectorStatus.HotKey> listHotKeys() {
    return shards.stream()
        .flatMap(shard -> shard.resources.listHotKeys().stream())
        .map(key -> new CollectorStatus.HotKey(key.keyHash(), "", (long) key.accessesPerSecond()))
        .sorted(Comparator.comparingLong(CollectorStatus.HotKey::accessesPerSecond).reversed())
        .limit(HOT_KEY_COUNT)
        .toList();
  }
}
