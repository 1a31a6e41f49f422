package io.raceproof.analysis.shard;

import static io.raceproof.analysis.shard.AccessLog.NONE;
import static io.raceproof.analysis.shard.ResourceShard.LOOKAHEAD_MICROS;

import io.raceproof.analysis.shard.AccessLog.Link;
import io.raceproof.analysis.shard.PackedAccesses.Flag;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.AccessView;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.Anomaly;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One sweep over the accesses of a {@link ResourceShard}. It is exact only for keys whose accesses
 * arrive ahead of its watermark. Not thread-safe.
 *
 * <p>An access passes three stages. It waits in the {@link ReorderBuffer} for the watermark. It is
 * then appended to the {@link AccessLog} and linked to the earlier accesses to its key. {@link
 * ResourceShard#LOOKAHEAD_MICROS} later, when it is known what its request did next, it is paired.
 */
final class ShardPass {
  /** A busy shard advances in larger steps, because each step starts with cold caches. */
  private static final long BUSY_STEP_MICROS = 250_000;

  private static final long BUSY_PENDING_BYTES = 256 << 10;
  private static final long MIN_LOG_SIZE = 2L * AccessLog.CHUNK_ENTRY_COUNT;

  /** Links are int32 distances. */
  private static final long MAX_LOG_SIZE = 1L << 30;

  private static final int MAX_RECENT_ACCESS_COUNT = 256;

  private final long horizonMicros;
  private final long retentionMicros;
  private final SiteProfiles profiles;
  private final SiteOperations operations;

  /** Receives the keys that have an access out of order. Null in the ordered pass itself. */
  private final @Nullable ShardPass orderedPass;

  private final DisorderedKeys disorderedKeys;
  private final ReorderBuffer pending;
  private final AccessLog log;
  private final AccessLinker linker;
  private final ParticipantCursor cursor;
  private final HotKeyCounter hotKeys;
  private final ConflictFinder finder;
  private final LateKeys lateKeys;
  private final SeparateChecks separateChecks;
  private final SurvivingWrites survivingWrites;
  private final BoundaryTracker boundaries;
  private final UnexplainedValueFinder unexplainedValues;
  private final WitnessSelector selector;
  private final WitnessPublisher publisher;
  private long memoryBytes;
  private long nextPairedIndex;
  private long pairedAccessCount;

  /** The ordered pass has yet to advance over the copies of the entries from this index on. */
  private long advanceStartIndex;

  private long watermarkMicros;
  private long evictedThroughMicros;

  ShardPass(
      ShardLimits limits,
      SiteProfiles profiles,
      PublishedWitnesses published,
      WitnessListener listener,
      @Nullable ShardPass orderedPass) {
    this.profiles = profiles;
    this.orderedPass = orderedPass;
    operations = orderedPass == null ? new SiteOperations(profiles) : orderedPass.operations;
    disorderedKeys = orderedPass == null ? new DisorderedKeys(limits) : orderedPass.disorderedKeys;
    pending = new ReorderBuffer(operations);
    log = new AccessLog(operations);
    linker = new AccessLinker(log);
    cursor = new ParticipantCursor(log);
    hotKeys = new HotKeyCounter(log);
    horizonMicros = limits.horizonMicros();
    retentionMicros = isOrderedPass() ? horizonMicros : limits.retentionMicros();
    publisher =
        new WitnessPublisher(
            log, profiles, horizonMicros, published, disorderedKeys, listener, isOrderedPass());
    FleetWideKeys fleetWideKeys = new FleetWideKeys();
    selector = new WitnessSelector(profiles, fleetWideKeys, publisher, listener);
    boundaries =
        new BoundaryTracker(
            log,
            profiles,
            (conflict, anomaly, kind) -> selector.addConflict(conflict, anomaly, kind, 0));
    separateChecks = new SeparateChecks(log, horizonMicros, isOrderedPass());
    survivingWrites = new SurvivingWrites(log, horizonMicros);
    finder =
        new ConflictFinder(
            log,
            horizonMicros,
            isOrderedPass(),
            fleetWideKeys,
            this::classifyConflict,
            selector::addPrunedConflict);
    unexplainedValues = new UnexplainedValueFinder(log, linker, limits);
    lateKeys = new LateKeys(log, linker, finder, pending);
  }

  void addAccess(AccessView access) {
    SiteOperation operation = operations.acquireOperation(access.getSite(), access.getType());
    if (!operation.patternRecorded) {
      profiles.recordPattern(operation, access);
    }
    pending.addAccess(access, operation);
    limitPendingBytes();
  }

  void advanceTo(long micros) {
    if (pending.getBytes() > BUSY_PENDING_BYTES && micros < watermarkMicros + BUSY_STEP_MICROS) {
      return;
    }
    advanceStartIndex = nextPairedIndex;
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
    unexplainedValues.refillBudget(watermarkMicros);
    while (log.getSize() >= AccessLog.CHUNK_ENTRY_COUNT
        && log.getFirstChunkArrivalMicros() < pairedMicros - retentionMicros) {
      removeFirstChunk();
    }
  }

  /** Makes this ordered pass repeat its {@link LateKeys} at its next advance. */
  void requeueLateKeys(ShardPass firstPass) {
    Set<Long> keyHashes =
        lateKeys.requeueKeys(
            firstPass.log, firstPass.linker, watermarkMicros, (memoryBytes - getBytes()) / 4);
    if (!keyHashes.isEmpty()) {
      boundaries.releaseKeys(keyHashes);
      separateChecks.resetBudget();
    }
  }

  /** Sets the budget of this pass and its ordered pass together. */
  void setMemoryBytes(long byteCount) {
    memoryBytes = byteCount;
  }

  List<AccessRecord> listLatestReads(long keyHash) {
    Map<Long, AccessRecord> readsBySite = new LinkedHashMap<>();
    linker
        .streamKeyIndexes(keyHash)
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

  void checkUnexplainedValues(UnexplainedValueListener valueListener, LongPredicate ownsKey) {
    unexplainedValues.checkSuspects(watermarkMicros, valueListener, ownsKey);
  }

  List<HotKey> listHotKeys() {
    return hotKeys.listHotKeys();
  }

  long getWatermarkMicros() {
    return watermarkMicros;
  }

  long getOldestPendingMicros() {
    return pending.getOldestMicros();
  }

  boolean isBufferFull() {
    return pending.getBytes() > memoryBytes / 4;
  }

  long takePairedAccessCount() {
    long count = pairedAccessCount;
    pairedAccessCount = 0;
    return count;
  }

  long getEvictedThroughMicros() {
    return evictedThroughMicros;
  }

  private boolean isOrderedPass() {
    return orderedPass == null;
  }

  private void limitPendingBytes() {
    while (pending.getBytes() > memoryBytes / 2) {
      appendOldestBucket();
    }
  }

  private void appendOldestBucket() {
    long fromIndex = log.getNextIndex();
    pending.moveOldestBucket(log);
    log.setArrivalMicros(fromIndex, watermarkMicros);
    linker.linkNewEntries();
    for (long index = fromIndex; index < log.getNextIndex(); index++) {
      hotKeys.countAccess(index);
      long previousIndex = log.getLink(index, Link.PREVIOUS_ON_KEY);
      if (previousIndex == NONE && !isOrderedPass()) {
        continue;
      }
      if (isOutOfOrder(index, previousIndex)
          || isOutOfOrder(index, findPairedInTrace(index))
          || (isOrderedPass() && log.hasFlag(index, Flag.OUT_OF_ORDER))) {
        markOutOfOrder(index);
      } else if (isOrderedPass() && continuesBacklog(index)) {
        log.setFlag(index, Flag.OUT_OF_ORDER);
      }
      if (!isOrderedPass()) {
        updateDisorder(index, previousIndex);
      }
      log.updateKeyFlags(index, previousIndex);
    }
    while (log.getSize() > MAX_LOG_SIZE
        || (log.getSize() > MIN_LOG_SIZE && getBytes() > memoryBytes)) {
      if (log.getFirstChunkEndMicros()
          >= log.getEndMicros(log.getNextIndex() - 1) - LOOKAHEAD_MICROS - horizonMicros) {
        evictedThroughMicros = Math.max(evictedThroughMicros, log.getFirstChunkEndMicros());
      }
      removeFirstChunk();
    }
  }

  private void updateDisorder(long index, long previousIndex) {
    if (log.hasFlag(index, Flag.OUT_OF_ORDER)) {
      disorderedKeys.markKey(
          log.getKeyHash(index), Math.max(watermarkMicros, log.getEndMicros(previousIndex)));
      log.setFlag(index, Flag.KEY_DISORDERED);
    } else if (log.hasFlag(previousIndex, Flag.KEY_DISORDERED)
        && disorderedKeys.needsCopy(log.getKeyHash(index), log.getEndMicros(index))) {
      log.setFlag(index, Flag.KEY_DISORDERED);
    }
  }

  /** Returns the trace's latest paired entry on the key, or the last one that is in reach. */
  private long findPairedInTrace(long index) {
    long previousIndex = log.getLink(index, Link.PREVIOUS_IN_TRACE);
    for (int count = 1;
        count < ParticipantCursor.MAX_NEIGHBOR_COUNT && previousIndex >= nextPairedIndex;
        count++) {
      previousIndex = log.getLink(previousIndex, Link.PREVIOUS_IN_TRACE);
    }
    return previousIndex;
  }

  /** Whether the entry belongs before an earlier arrival, or in its lookahead if that is paired. */
  private boolean isOutOfOrder(long index, long previousIndex) {
    long lookaheadMicros =
        previousIndex < nextPairedIndex ? LOOKAHEAD_MICROS - ReorderBuffer.BUCKET_MICROS : 0;
    return previousIndex != NONE
        && !log.endsBefore(previousIndex, log.getEndMicros(index) - lookaheadMicros + 1);
  }

  /** Whether the entry follows one that is out of order, and is far behind the watermark too. */
  private boolean continuesBacklog(long index) {
    long previousIndex = log.getLink(index, Link.PREVIOUS_ON_KEY);
    return previousIndex != NONE
        && log.hasFlag(previousIndex, Flag.OUT_OF_ORDER)
        && log.getEndMicros(index) < watermarkMicros - LOOKAHEAD_MICROS;
  }

  private void markOutOfOrder(long index) {
    log.setFlag(index, Flag.OUT_OF_ORDER);
    if (isOrderedPass() && log.getEndMicros(index) >= watermarkMicros) {
      // The access is within its lateness, so only the memory budget released its successors.
      evictedThroughMicros = Math.max(evictedThroughMicros, log.getEndMicros(index));
    } else if (isOrderedPass()) {
      lateKeys.addEntry(index);
    }
  }

  long getBytes() {
    return pending.getBytes()
        + log.getBytes()
        + linker.getBytes()
        + finder.getBytes()
        + (orderedPass == null ? 0 : orderedPass.getBytes() + operations.getBytes());
  }

  /** Pairs first whatever could still need the chunk. */
  private void removeFirstChunk() {
    pairAccessesThrough(log.getEndMicros(log.getNextIndex() - 1) - LOOKAHEAD_MICROS);
    while (nextPairedIndex < log.getFirstIndex() + AccessLog.CHUNK_ENTRY_COUNT) {
      pairNextAccess();
    }
    unexplainedValues.markRemovedThrough(log.getFirstChunkEndMicros());
    log.removeFirstChunk();
  }

  private void pairAccessesThrough(long micros) {
    while (nextPairedIndex < log.getNextIndex() && log.getEndMicros(nextPairedIndex) <= micros) {
      pairNextAccess();
    }
  }

  private void pairNextAccess() {
    long index = nextPairedIndex++;
    cursor.moveTo(index);
    finder.registerEntry(cursor);
    if (log.hasFlag(index, Flag.PARTNER_ONLY)
        || (isOrderedPass()
            && !disorderedKeys.needsPairing(log.getKeyHash(index), log.getEndMicros(index)))) {
      return;
    }
    pairedAccessCount++;
    if (!isOrderedPass() && cursor.getBasisIndex() == NONE) {
      log.getOperation(cursor.getFirstIndex())
          .recordPath(cursor.getPathId(), log.getTraceId(index), log.getEndMicros(index));
    }
    boundaries.observeAccess(cursor);
    separateChecks.refillBudget();
    if (!log.hasLink(index, Link.PREVIOUS_ON_KEY) && !log.hasFlag(index, Flag.OUT_OF_ORDER)) {
      return;
    }
    finder.findConflicts(cursor);
    separateChecks.findConflict(cursor, selector);
    survivingWrites.findReversal(index, selector);
    if (orderedPass != null) {
      unexplainedValues.observeAccess(index);
      copyIfOutOfOrder(index, orderedPass);
    } else if (log.hasFlag(index, Flag.OUT_OF_ORDER)) {
      finder.findConflictOfLateCheck(cursor);
    }
  }

  /**
   * Copies a key's retained entries once it has a write and an access out of order, and then each
   * later one while it is among the {@link DisorderedKeys}. The order of reads alone decides
   * nothing, and neither does that of single increments.
   */
  private void copyIfOutOfOrder(long index, ShardPass target) {
    if (!log.hasFlag(index, Flag.KEY_DISORDERED)
        || !log.hasFlag(index, Flag.KEY_WRITTEN)
        || !log.hasFlag(index, Flag.KEY_NONCOMMUTATIVE)) {
      return;
    }
    long copiedIndex = log.getLink(index, Link.PREVIOUS_ON_KEY);
    while (copiedIndex != NONE && !log.hasFlag(copiedIndex, Flag.COPIED)) {
      copiedIndex = log.getLink(copiedIndex, Link.PREVIOUS_ON_KEY);
    }
    // Even if no newer entry precedes it there, the target may have removed its partners.
    boolean behindTarget =
        copiedIndex != NONE
            && copiedIndex < advanceStartIndex
            && log.endsBefore(index, target.watermarkMicros);
    // Neither this access nor any that is still within its lateness can affect older entries.
    long affectedMicros =
        Math.min(log.getEndMicros(index), target.watermarkMicros) - LOOKAHEAD_MICROS;
    log.markKeyEntries(
        index,
        Flag.COPIED,
        entry -> {
          if (log.endsBefore(entry, affectedMicros)) {
            log.setFlag(entry, Flag.PARTNER_ONLY);
          }
          log.updateFlag(entry, Flag.OUT_OF_ORDER, behindTarget && entry == index);
          log.copyEntry(entry, target.pending);
          target.limitPendingBytes();
        });
  }

  private boolean classifyConflict(Conflict conflict) {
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
    if (anomaly == Anomaly.NONE && conflict.relation() == Conflict.Relation.SEQUENTIAL) {
      return false;
    }
    ValueKind kind =
        isOvertakenInsert(conflict) ? ValueKind.OVERTAKEN_INSERT : ValueKind.of(conflict);
    boolean sampled = selector.addConflict(conflict, anomaly, kind, countOccurrence(conflict));
    boundaries.addConflict(conflict, anomaly);
    return sampled;
  }

  /** Whether the last write that the read saw ended after the insert's request had started. */
  private boolean isOvertakenInsert(Conflict conflict) {
    if (!conflict.missesInsert() || conflict.earlier().index() < log.getFirstIndex()) {
      return false;
    }
    long startMicros = conflict.later().getPosition().traceStartMicros();
    long index = log.getLink(conflict.earlier().index(), AccessLog.Link.PREVIOUS_WRITE);
    return index != AccessLog.NONE && !log.endsBefore(index, startMicros);
  }

  /** Returns 0 if the first pass may have counted the conflict. */
  private int countOccurrence(Conflict conflict) {
    if (!isOrderedPass()) {
      log.setFlag(cursor.getIndex(), Flag.COUNTED);
    } else if (log.hasFlag(conflict.earlier().index(), Flag.COUNTED)
        || log.hasFlag(conflict.later().index(), Flag.COUNTED)) {
      return 0;
    }
    return 1;
  }
}
