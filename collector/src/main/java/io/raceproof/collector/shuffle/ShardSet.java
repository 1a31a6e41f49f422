package io.raceproof.collector.shuffle;

import io.raceproof.analysis.shard.ResourceShard;
import io.raceproof.analysis.shard.UnexplainedValueListener;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.AccessView;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.cluster.OccurrenceTally;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The shards that share one thread of the {@link ShardHost}. Confined to that thread. */
final class ShardSet {
  /** An advance ends after this much work, so that the rounds queued behind it are confirmed. */
  private static final long SLICE_MICROS = 50_000;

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
   */
  record Output(
      List<Witness> witnesses, Map<OccurrenceTally.Key, OccurrenceTally> tallies, State state) {}

  /**
   * The shards after an advance.
   *
   * @param unfinishedMicros the time reached by the slowest shard that has yielded, or {@link
   *     Long#MAX_VALUE}
   * @param exactUnfinishedMicros the same without the provisional shards
   * @param backlogMicros the most event time that a shard has left to its target
   * @param bufferFull whether a shard that has yielded is short of memory for further accesses
   * @param rebuilt whether there are shards, and each {@link Shard#isRebuilt is rebuilt}
   * @param evictedThroughMicros see {@link ResourceShard#getEvictedThroughMicros}
   * @param failedMicros see {@link Shard#getFailedMicros}
   */
  record State(
      List<CollectorStatus.HotKey> hotKeys,
      long unfinishedMicros,
      long exactUnfinishedMicros,
      long backlogMicros,
      boolean bufferFull,
      boolean rebuilt,
      long evictedThroughMicros,
      long failedMicros) {
    static final State IDLE =
        new State(List.of(), Long.MAX_VALUE, Long.MAX_VALUE, 0, false, false, 0, 0);

    State clearProgress() {
      return new State(
          hotKeys,
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          0,
          false,
          false,
          evictedThroughMicros,
          failedMicros);
    }
  }

  private final LateAccesses lateAccesses;
  private final ShardMemory memory;
  private final LongSupplier monotonicClock;
  private final UnpairedAccesses unpairedAccesses;
  private final AtomicLong pairedAccessCount = new AtomicLong();
  private final @Nullable Shard[] shardsByPartition = new Shard[ClusterMap.PARTITION_COUNT];
  private List<Shard> shards = List.of();

  ShardSet(
      CollectorSettings settings,
      LateAccesses lateAccesses,
      ShardMemory memory,
      LongSupplier monotonicClock) {
    this.memory = memory;
    this.monotonicClock = monotonicClock;
    this.lateAccesses = lateAccesses;
    this.unpairedAccesses = new UnpairedAccesses(settings);
  }

  /**
   * Keeps or creates a shard for each epoch of {@code partitionsByEpoch}, and discards the others.
   *
   * @param ownedCount the collector's partitions, also those of the other set
   */
  void assignPartitions(
      Map<Long, BitSet> partitionsByEpoch, int ownedCount, LongFunction<Shard> createShard) {
    List<Shard> next = new ArrayList<>();
    partitionsByEpoch.forEach(
        (epoch, partitions) -> {
          Shard shard =
              shards.stream()
                  .filter(existing -> existing.epoch == epoch)
                  .findFirst()
                  .orElseGet(() -> createShard.apply(epoch));
          shard.setPartitions(
              partitions, memory.getShareBytes(partitions.cardinality(), ownedCount));
          next.add(shard);
        });
    setShards(next);
  }

  /** Removes all shards, whose results the last advance has drained. */
  List<Shard> takeShards() {
    List<Shard> taken = shards;
    setShards(List.of());
    return taken;
  }

  /** Replaces the provisional shards with the {@code rebuilt} ones of the same partitions. */
  void adoptShards(List<Shard> rebuilt) {
    setShards(Stream.concat(streamExactShards(), rebuilt.stream()).toList());
  }

  /** Adds the chunks that a {@link ChunkWriter} of the current epoch wrote for this collector. */
  void addChunks(Bytes chunks) {
    for (ChunkReader reader = new ChunkReader(chunks); reader.hasChunk(); ) {
      ChunkReader.Header header = reader.readHeader();
      for (Shard shard : shards) {
        shard.startChunk(header);
      }
      for (int count = header.accessCount(); count > 0; count--) {
        AccessView access = reader.readAccess();
        Shard shard = shardsByPartition[ClusterMap.getPartition(access.getKeyHash())];
        if (shard != null && shard.acceptsChunk()) {
          addAccess(shard, header, access);
        }
      }
    }
  }

  /** Analyzes the accesses before the watermark, or as many as fit into one slice. */
  Output advanceShards(Watermark watermark, UnexplainedValueListener valueListener) {
    memory.updateLimits(this, streamExactShards().toList());
    lateAccesses.advanceTo(watermark.sealedMicros);
    List<Witness> witnesses =
        new ArrayList<>(
            unpairedAccesses.takeWitnesses(watermark.sealedMicros, this::mayBeRewritten));
    Map<OccurrenceTally.Key, OccurrenceTally> tallies = new LinkedHashMap<>();
    long deadlineMicros = monotonicClock.getAsLong() + SLICE_MICROS;
    for (Shard shard : shards) {
      shard.setTarget(watermark);
      do {
        shard.advanceStep();
        pairedAccessCount.addAndGet(shard.resources.takePairedAccessCount());
      } while (shard.getBacklogMicros() > 0 && monotonicClock.getAsLong() < deadlineMicros);
      shard.drainResults(witnesses, tallies);
      // A replay may still bring any write.
      if (!watermark.replaying && !shard.isProvisional()) {
        shard.resources.checkUnexplainedValues(valueListener, shard::ownsKey);
      }
    }
    return new Output(witnesses, tallies, createState());
  }

  /** See {@link ResourceShard#listLatestReads}. Empty for a key of another collector. */
  List<AccessRecord> listLatestReads(long keyHash) {
    return shards.stream()
        .flatMap(shard -> shard.resources.listLatestReads(keyHash).stream())
        .toList();
  }

  /** Returns the total of {@link ResourceShard#takePairedAccessCount}. Thread-safe. */
  long getPairedAccessCount() {
    return pairedAccessCount.get();
  }

  /** The batch already counts as seen, so a resent round would not repeat a failed access. */
  private void addAccess(Shard shard, ChunkReader.Header header, AccessView access) {
    try {
      shard.addAccess(access);
      if (!shard.isProvisional()) {
        lateAccesses.observeAccess(header.id(), header.receivedMicros(), access.getEndMicros());
        unpairedAccesses.observeAccess(header.id(), header.receivedMicros(), access);
      }
    } catch (RuntimeException e) {
      shard.recordFailure(header.receivedMicros(), e);
    }
  }

  private void setShards(List<Shard> next) {
    shards = next;
    memory.updateLimits(this, streamExactShards().toList());
    Arrays.fill(shardsByPartition, null);
    for (Shard shard : shards) {
      shard.getPartitions().stream().forEach(partition -> shardsByPartition[partition] = shard);
    }
  }

  private State createState() {
    List<Shard> unfinished = shards.stream().filter(shard -> shard.getBacklogMicros() > 0).toList();
    return new State(
        shards.stream()
            .flatMap(shard -> shard.resources.listHotKeys().stream())
            .map(
                key ->
                    new CollectorStatus.HotKey(key.keyHash(), "", (long) key.accessesPerSecond()))
            .toList(),
        unfinished.stream().mapToLong(Shard::getAnalyzedMicros).min().orElse(Long.MAX_VALUE),
        unfinished.stream()
            .filter(shard -> !shard.isProvisional())
            .mapToLong(Shard::getAnalyzedMicros)
            .min()
            .orElse(Long.MAX_VALUE),
        unfinished.stream().mapToLong(Shard::getBacklogMicros).max().orElse(0),
        unfinished.stream()
            .anyMatch(shard -> !shard.isProvisional() && shard.resources.isBufferFull()),
        !shards.isEmpty() && shards.stream().allMatch(Shard::isRebuilt),
        findMaximum(shard -> shard.resources.getEvictedThroughMicros()),
        findMaximum(Shard::getFailedMicros));
  }

  private long findMaximum(ToLongFunction<Shard> field) {
    return streamExactShards().mapToLong(field).max().orElse(0);
  }

  private Stream<Shard> streamExactShards() {
    return shards.stream().filter(shard -> !shard.isProvisional());
  }

  private boolean mayBeRewritten(long patternId) {
    return shards.stream().anyMatch(shard -> shard.resources.isRewritten(patternId))
        || shards.stream().noneMatch(shard -> shard.resources.hasSeenPattern(patternId));
  }
}
