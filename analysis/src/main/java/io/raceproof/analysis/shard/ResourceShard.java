package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.AccessView;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.Anomaly;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Reduces the accesses to a set of keys to a few witnesses per signature and class, in time linear
 * in the accesses. It uses no clock: its output is a function of its calls. Not thread-safe.
 *
 * <p>An access passes three stages. It waits in the {@link ReorderBuffer} for the watermark. It is
 * then appended to the {@link AccessLog} and linked to the earlier accesses to its key. {@link
 * #LOOKAHEAD_MICROS} later, when it is known what its request did next, it is paired.
 */
public final class ResourceShard {
  /** How far pairing lags the watermark. */
  public static final long LOOKAHEAD_MICROS = 1_000_000;

  /** A busy shard advances in larger steps, because each step starts with cold caches. */
  private static final long BUSY_STEP_MICROS = 250_000;

  private static final long BUSY_PENDING_BYTES = 256 << 10;
  private static final long MIN_LOG_SIZE = 2L * AccessLog.CHUNK_ENTRY_COUNT;

  /** Links are int32 distances. */
  private static final long MAX_LOG_SIZE = 1L << 30;

  private static final int MAX_RECENT_ACCESS_COUNT = 256;

  private final long horizonMicros;
  private final long retentionMicros;
  private final WitnessListener listener;
  private final ReorderBuffer pending = new ReorderBuffer();
  private final AccessLog log = new AccessLog();
  private final AccessLinker linker = new AccessLinker(log);
  private final ParticipantCursor cursor = new ParticipantCursor(log);
  private final SiteProfiles profiles = new SiteProfiles();
  private final HotKeyCounter hotKeys = new HotKeyCounter();
  private final ConflictFinder finder;
  private final SeparateChecks separateChecks;
  private final BoundaryTracker boundaries;
  private final WitnessSelector selector;
  private final WitnessPublisher publisher;
  private long memoryBytes;
  private long nextPairedIndex;
  private long watermarkMicros;
  private long evictedThroughMicros;

  public ResourceShard(ShardLimits limits, WitnessListener listener) {
    this.listener = listener;
    horizonMicros = limits.horizonMicros();
    retentionMicros = limits.retentionMicros();
    memoryBytes = limits.memoryBytes();
    publisher = new WitnessPublisher(log, profiles, horizonMicros, listener);
    selector = new WitnessSelector(profiles, publisher);
    boundaries =
        new BoundaryTracker(
            log,
            profiles,
            (conflict, anomaly, kind) -> selector.addConflict(conflict, anomaly, kind, 0));
    separateChecks = new SeparateChecks(log, horizonMicros);
    finder = new ConflictFinder(log, horizonMicros, this::classifyConflict);
  }

  /**
   * Adds an access, in any order but only once. One that arrives behind the watermark is paired
   * with the accesses that pruning has kept.
   */
  public void addAccess(AccessView access) {
    pending.addAccess(access, profiles.registerAccess(access));
    while (pending.getBytes() > memoryBytes / 2) {
      appendOldestBucket();
    }
  }

  /**
   * Analyzes the accesses that ended before {@code micros} and publishes the witnesses that are
   * due.
   */
  public void advanceTo(long micros) {
    if (pending.getBytes() > BUSY_PENDING_BYTES && micros < watermarkMicros + BUSY_STEP_MICROS) {
      return;
    }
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
        && log.getFirstChunkArrivalMicros() < pairedMicros - retentionMicros) {
      removeFirstChunk();
    }
  }

  /** Replaces {@link ShardLimits#memoryBytes()}, from the next access on. */
  public void setMemoryBytes(long byteCount) {
    memoryBytes = byteCount;
  }

  public boolean hasSeenPattern(long patternId) {
    return profiles.hasSeenPattern(patternId);
  }

  /** Whether a key of the pattern had a {@code WRITE}, or an {@code INCREMENT} other than by 1. */
  public boolean isRewritten(long patternId) {
    return profiles.isRewritten(patternId);
  }

  /** Returns each site's latest read that found a value, among the key's recent accesses. */
  public List<AccessRecord> listLatestReads(long keyHash) {
    Map<Long, AccessRecord> readsBySite = new LinkedHashMap<>();
    LongStream.iterate(
            linker.findLatestIndex(keyHash),
            index -> index != AccessLog.NONE,
            index -> log.getLink(index, AccessLog.Link.PREVIOUS_ON_KEY))
        .limit(MAX_RECENT_ACCESS_COUNT)
        .mapToObj(log::getAccess)
        .filter(
            access ->
                access.keyHash() == keyHash
                    && access.type().isRead()
                    && access.before().kind() != ValueSummary.Kind.ABSENT)
        .forEach(read -> readsBySite.putIfAbsent(read.site().siteId(), read));
    return List.copyOf(readsBySite.values());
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
    long fromIndex = log.getNextIndex();
    pending.moveOldestBucket(log);
    log.setArrivalMicros(fromIndex, watermarkMicros);
    for (long index = fromIndex; index < log.getNextIndex(); index++) {
      hotKeys.countAccess(log.getKeyHash(index), log.getOperation(index).patternId);
    }
    linker.linkNewEntries();
    while (log.getSize() > MAX_LOG_SIZE
        || (log.getSize() > MIN_LOG_SIZE && getBytes() > memoryBytes)) {
      if (log.getFirstChunkEndMicros()
          >= log.getEndMicros(log.getNextIndex() - 1) - LOOKAHEAD_MICROS - horizonMicros) {
        evictedThroughMicros = Math.max(evictedThroughMicros, log.getFirstChunkEndMicros());
      }
      removeFirstChunk();
    }
  }

  private long getBytes() {
    return pending.getBytes() + log.getBytes() + linker.getBytes() + finder.getBytes();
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
    long index = nextPairedIndex++;
    if (index % AccessLog.CHUNK_ENTRY_COUNT == 0) {
      log.prefetchChunk(index);
    }
    cursor.moveTo(index);
    if (cursor.getBasisIndex() == AccessLog.NONE) {
      log.getOperation(cursor.getFirstIndex())
          .recordPath(cursor.getPathId(), log.getTraceId(index), log.getEndMicros(index));
    }
    boundaries.observeAccess(cursor);
    finder.findConflicts(cursor);
    separateChecks.findConflict(cursor, selector);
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
