package io.raceproof.collector.shuffle;

import io.raceproof.analysis.shard.ResourceShard;
import io.raceproof.analysis.shard.ShardLimits;
import io.raceproof.analysis.shard.WitnessListener;
import io.raceproof.analysis.window.Windows;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.protocol.batch.AccessView;
import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.OccurrenceTally;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The analysis of the partitions that a collector acquired in one epoch. It started empty then, is
 * rebuilt by that epoch's replay and sees each batch once. Until it has caught up, a
 * <em>provisional</em> shard analyzes the new requests of those partitions too. That one only finds
 * their witnesses earlier, so it counts nothing and reports nothing as missing. Confined to the
 * thread of its current {@link ShardSet}.
 */
final class Shard implements WitnessListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(Shard.class);

  /**
   * A replay is in order of receipt, which follows an access by less than this on a healthy
   * emitter.
   */
  private static final long REPLAY_LAG_MICROS = 3_000_000;

  /** A provisional shard waits this long, because a short rebuild makes it needless. */
  private static final long PROVISIONAL_DELAY_MICROS = 3_000_000;

  /** The event time that a shard analyzes between two readings of the clock. */
  private static final long STEP_MICROS = 100_000;

  /** Of a time without accesses, only this much is taken in steps. */
  private static final long MAX_IDLE_MICROS = 30_000_000;

  /** How long an agent holds a request's events while its seal advances. */
  private static final long AGENT_HOLD_MICROS = 5_000_000;

  final long epoch;
  final ResourceShard resources;

  private final CollectorSettings settings;
  private final long createdMicros;

  /** If it is not 0, this shard is provisional and has the requests that start from then on. */
  private final long provisionalMicros;

  private final BatchIdSet batchIds = new BatchIdSet();
  private final OccurrenceCounter occurrences = new OccurrenceCounter();
  private final List<Witness> witnesses = new ArrayList<>();
  private BitSet partitions = new BitSet();
  private long shareBytes;

  /** Former owners may have counted the conflicts through this time. Unknown at first. */
  private long countedThroughMicros = Long.MAX_VALUE;

  /** Whether a replay has ended since the shard was created. Later replays do not delay it. */
  private boolean replayed;

  private long targetMicros;
  private long analyzedMicros;
  private long failedMicros;
  private long idsExpiredMicros;
  private boolean acceptsChunk;

  Shard(CollectorSettings settings, long epoch, long provisionalMicros, long monotonicMicros) {
    this.settings = settings;
    this.epoch = epoch;
    this.provisionalMicros = provisionalMicros;
    createdMicros = monotonicMicros;
    long horizonMicros = TimeUnit.MICROSECONDS.convert(settings.horizon());
    long timelyMicros = settings.getWindowDeadlineMicros() + Windows.LENGTH_MICROS;
    // An access that was in flight for the longest time still needs a horizon of partners.
    long retentionMicros =
        isProvisional()
            ? horizonMicros
            : Math.max(
                settings.getRetentionMicros(),
                horizonMicros + timelyMicros + Seal.MAX_IN_FLIGHT_MICROS);
    resources =
        new ResourceShard(
            new ShardLimits(
                horizonMicros,
                retentionMicros,
                timelyMicros + AGENT_HOLD_MICROS,
                settings.memoryBytes()),
            this);
  }

  @Override
  public void onWitness(Witness witness, long occurrenceCount) {
    if (!isProvisional() || witness.missingEvidence().isEmpty()) {
      witnesses.add(witness);
    }
  }

  @Override
  public void onOccurrence(Signature signature, long keyHash, long endMicros) {
    if (!isProvisional() && ownsKey(keyHash)) {
      occurrences.addOccurrence(signature, keyHash, endMicros, endMicros <= countedThroughMicros);
    }
  }

  boolean isProvisional() {
    return provisionalMicros != 0;
  }

  /** {@code byteCount} is the share of {@link ShardMemory} for {@code assigned}. */
  void setPartitions(BitSet assigned, long byteCount) {
    partitions = assigned;
    shareBytes = byteCount;
    resources.setMemoryBytes(isProvisional() ? shareBytes / 4 : shareBytes);
  }

  /**
   * Lets the shard grow by {@code freeBytes}, or shrinks it toward its share if that is negative.
   */
  void borrowMemory(long freeBytes) {
    resources.setMemoryBytes(Math.max(shareBytes, resources.getBytes() + freeBytes));
  }

  BitSet getPartitions() {
    return partitions;
  }

  boolean ownsKey(long keyHash) {
    return partitions.get(ClusterMap.getPartition(keyHash));
  }

  /** Decides whether the accesses up to the next call are new to this shard. */
  void startChunk(ChunkReader.Header header) {
    acceptsChunk =
        epoch > header.shuffledEpoch()
            && header.receivedMicros() >= provisionalMicros
            && batchIds.addId(header.id().emitterId(), header.id().sequence());
  }

  boolean acceptsChunk() {
    return acceptsChunk;
  }

  void addAccess(AccessView access) {
    if (!isProvisional() || access.getTraceStartMicros() >= provisionalMicros) {
      resources.addAccess(access);
    }
  }

  /** Records that an exception has kept accesses at {@code micros} from the analysis. */
  void recordFailure(long micros, RuntimeException failure) {
    if (micros >= failedMicros + Windows.LENGTH_MICROS) {
      LOGGER.error("Analyzing the accesses at {} of epoch {} failed", micros, epoch, failure);
    }
    failedMicros = Math.max(failedMicros, micros);
  }

  /** Returns the time of the latest {@link #recordFailure failure}, or 0. */
  long getFailedMicros() {
    return failedMicros;
  }

  /** Sets the time toward which {@link #advanceStep} moves. */
  void setTarget(ShardSet.Watermark watermark) {
    long sealedMicros = watermark.sealedMicros();
    if (sealedMicros > 0 && countedThroughMicros == Long.MAX_VALUE) {
      countedThroughMicros = watermark.formerWatermarkMicros() - ResourceShard.LOOKAHEAD_MICROS;
    }
    replayed |= !watermark.replaying();
    if (isProvisional()) {
      targetMicros =
          watermark.monotonicMicros() < createdMicros + PROVISIONAL_DELAY_MICROS ? 0 : sealedMicros;
    } else {
      targetMicros =
          replayed
              ? sealedMicros
              : Math.min(sealedMicros, watermark.replayedMicros() - REPLAY_LAG_MICROS);
    }
    occurrences.evictBefore(analyzedMicros - 2 * settings.getRetentionMicros());
    if (sealedMicros > idsExpiredMicros + 4 * settings.getRetentionMicros()) {
      idsExpiredMicros = sealedMicros;
      batchIds.expireOldIds();
    }
  }

  void advanceStep() {
    long idleEndMicros = Math.min(targetMicros, resources.getOldestPendingMicros());
    long stepMicros =
        Math.min(
            targetMicros,
            Math.max(
                analyzedMicros + STEP_MICROS,
                idleEndMicros - (analyzedMicros == 0 ? 0 : MAX_IDLE_MICROS)));
    try {
      resources.advanceTo(stepMicros);
    } catch (RuntimeException e) {
      recordFailure(stepMicros, e);
    }
    analyzedMicros = Math.max(analyzedMicros, stepMicros);
  }

  long getAnalyzedMicros() {
    return analyzedMicros;
  }

  /** Returns the event time that remains to the target, or 0. */
  long getBacklogMicros() {
    return Math.max(0, targetMicros - analyzedMicros);
  }

  /** Whether the shard has analyzed the whole replay, and has reached the watermark. */
  boolean isRebuilt() {
    return replayed && getBacklogMicros() == 0;
  }

  void logRebuild(long monotonicMicros) {
    LOGGER.info(
        "Rebuilt the partitions of epoch {} in {} ms",
        epoch,
        TimeUnit.MICROSECONDS.toMillis(monotonicMicros - createdMicros));
  }

  /** Moves what has been found since the previous call to the two targets. */
  void drainResults(
      List<Witness> targetWitnesses, Map<OccurrenceTally.Key, OccurrenceTally> targetTallies) {
    targetWitnesses.addAll(witnesses);
    witnesses.clear();
    occurrences.drainChanges(targetTallies);
  }
}
