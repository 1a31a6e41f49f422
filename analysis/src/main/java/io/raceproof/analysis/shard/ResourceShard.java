package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.PatternUsage;
import java.util.List;

/**
 * Reduces the accesses to a set of keys to a few witnesses per signature and class, in time linear
 * in the accesses. It uses no clock: its output is a function of its calls. Not thread-safe.
 *
 * <p>An access passes three stages. It waits in the {@link ReorderBuffer} for the watermark. It is
 * then appended to the {@link AccessLog} and linked to the other accesses of its trace to its key.
 * {@link #LOOKAHEAD_MICROS} later, when it is known what its request did next, it is paired.
 */
public final class ResourceShard {
  /** How far pairing lags the watermark. */
  public static final long LOOKAHEAD_MICROS = 1_000_000;

  /** A log entry and its share of the hash tables, if every access has a key of its own. */
  private static final int BYTES_PER_ACCESS = 220;

  private static final long MIN_CAPACITY = 4L * AccessLog.CHUNK_ENTRY_COUNT;
  private static final long MAX_CAPACITY = 1L << 30;

  private final long horizonMicros;
  private final long retentionMicros;
  private final long capacity;
  private final WitnessListener listener;
  private final ReorderBuffer pending = new ReorderBuffer();
  private final AccessLog log = new AccessLog();
  private final ListHeads heads = new ListHeads(log);
  private final SiteProfiles profiles = new SiteProfiles();
  private final HotKeyCounter hotKeys = new HotKeyCounter();
  private final ConflictFinder finder;
  private final BoundaryTracker boundaries;
  private final WitnessSelector selector;
  private final WitnessPublisher publisher;
  private long nextPairedIndex;
  private long watermarkMicros;
  private long evictedThroughMicros;

  public ResourceShard(ShardLimits limits, WitnessListener listener) {
    this.listener = listener;
    horizonMicros = limits.horizonMicros();
    retentionMicros = limits.retentionMicros();
    capacity =
        Math.min(MAX_CAPACITY, Math.max(MIN_CAPACITY, limits.memoryBytes() / BYTES_PER_ACCESS));
    publisher = new WitnessPublisher(log, profiles, horizonMicros, listener);
    selector = new WitnessSelector(profiles, publisher);
    boundaries =
        new BoundaryTracker(
            profiles,
            (conflict, anomaly, kind) -> selector.addConflict(conflict, anomaly, kind, 0));
    finder = new ConflictFinder(log, horizonMicros, this::classifyConflict);
  }

  /**
   * Adds an access, in any order but only once. One that arrives behind the watermark is paired
   * with the accesses that pruning has kept.
   */
  public void addAccess(AccessRecord access) {
    pending.addAccess(access, profiles.registerAccess(access));
    while (pending.getSize() > capacity / 2) {
      appendOldestBucket();
    }
  }

  /**
   * Analyzes the accesses that ended before {@code micros} and publishes the witnesses that are
   * due.
   */
  public void advanceTo(long micros) {
    watermarkMicros = Math.max(watermarkMicros, micros);
    while (pending.hasBucketBefore(watermarkMicros)) {
      appendOldestBucket();
    }
    long pairedMicros = watermarkMicros - LOOKAHEAD_MICROS;
    pairAccessesThrough(pairedMicros);
    boundaries.advanceTo(pairedMicros);
    selector.advanceTo(pairedMicros);
    publisher.advanceTo(pairedMicros);
    hotKeys.advanceTo(watermarkMicros);
    while (log.getSize() >= AccessLog.CHUNK_ENTRY_COUNT
        && log.getFirstChunkEndMicros() < pairedMicros - retentionMicros) {
      removeFirstChunk();
    }
  }

  public List<PatternUsage> listPatternUsages() {
    return profiles.listPatternUsages();
  }

  /** Returns the most accessed keys of the last few seconds, in descending rate. */
  public List<HotKey> listHotKeys() {
    return hotKeys.listHotKeys();
  }

  /**
   * Returns the end time of the latest access that the memory budget evicted before the horizon, or
   * 0.
   */
  public long getEvictedThroughMicros() {
    return evictedThroughMicros;
  }

  private void appendOldestBucket() {
    PackedAccesses bucket = pending.removeOldestBucket();
    long[] listIds = new long[2 * bucket.getSize()];
    int listCount = 0;
    for (int slot = 0; slot < bucket.getSize(); slot++) {
      listIds[listCount++] = getTraceListId(bucket, slot);
      if (bucket.getType(slot).isWrite()) {
        listIds[listCount++] = getWriteListId(bucket, slot);
      }
    }
    heads.prefetchSlots(listIds, listCount);
    for (int slot = 0; slot < bucket.getSize(); slot++) {
      appendAccess(bucket, slot);
    }
  }

  private void appendAccess(PackedAccesses bucket, int slot) {
    long index = log.appendAccess(bucket, slot);
    appendToList(
        getTraceListId(bucket, slot),
        index,
        AccessLog.Link.PREVIOUS_IN_TRACE,
        AccessLog.Link.NEXT_IN_TRACE);
    if (bucket.getType(slot).isWrite()) {
      appendToList(
          getWriteListId(bucket, slot),
          index,
          AccessLog.Link.PREVIOUS_WRITE,
          AccessLog.Link.NEXT_WRITE);
    }
    hotKeys.countAccess(bucket.getKeyHash(slot), bucket.getPatternId(slot));
    if (log.getSize() + pending.getSize() > capacity
        && log.getSize() > AccessLog.CHUNK_ENTRY_COUNT) {
      if (log.getFirstChunkEndMicros()
          >= bucket.getEndMicros(slot) - LOOKAHEAD_MICROS - horizonMicros) {
        evictedThroughMicros = Math.max(evictedThroughMicros, log.getFirstChunkEndMicros());
      }
      removeFirstChunk();
    }
  }

  private static long getTraceListId(PackedAccesses bucket, int slot) {
    return Hashing.combineHashes(bucket.getKeyHash(slot), bucket.getTraceId(slot));
  }

  private static long getWriteListId(PackedAccesses bucket, int slot) {
    return Hashing.mixBits(bucket.getKeyHash(slot));
  }

  private void appendToList(
      long listId, long index, AccessLog.Link backward, AccessLog.Link forward) {
    long previousIndex = heads.replaceHead(listId, index);
    if (previousIndex != AccessLog.NONE) {
      log.setLink(index, backward, previousIndex);
      log.setLink(previousIndex, forward, index);
    }
  }

  /** Pairs first whatever could still need the chunk. */
  private void removeFirstChunk() {
    pairAccessesThrough(log.getEndMicros(log.getNextIndex() - 1) - LOOKAHEAD_MICROS);
    while (nextPairedIndex < log.getFirstIndex() + AccessLog.CHUNK_ENTRY_COUNT) {
      pairNextAccess();
    }
    log.removeFirstChunk();
  }

  private void pairAccessesThrough(long micros) {
    while (nextPairedIndex < log.getNextIndex() && log.getEndMicros(nextPairedIndex) <= micros) {
      pairNextAccess();
    }
  }

  private void pairNextAccess() {
    Participant participant = Participant.load(log, nextPairedIndex++);
    if (participant.basis() == null) {
      profiles
          .getProfile(participant.first())
          .recordPath(
              participant.pathId(),
              participant.getPosition().traceId(),
              participant.getPosition().endMicros());
    }
    boundaries.observeAccess(participant);
    finder.findConflicts(participant);
  }

  private void classifyConflict(Conflict conflict) {
    Anomaly anomaly = Anomalies.findAnomaly(conflict);
    boolean concurrent =
        conflict.relation() == Conflict.Relation.OVERLAPPING
            || conflict.relation() == Conflict.Relation.SAME_TRACE;
    if (anomaly == Anomaly.NONE
        && !concurrent
        && profiles
            .getProfile(conflict.later().access())
            .getTransitions()
            .recordTransition(conflict)) {
      anomaly = Anomaly.REVERSED_WRITES;
    }
    if (anomaly != Anomaly.NONE || conflict.relation() != Conflict.Relation.SEQUENTIAL) {
      boolean counted =
          listener.countsConflict(conflict.later().access().keyHash(), conflict.getEndMicros());
      selector.addConflict(conflict, anomaly, ValueKind.of(conflict), counted ? 1 : 0);
      boundaries.addConflict(conflict, anomaly);
    }
  }
}
