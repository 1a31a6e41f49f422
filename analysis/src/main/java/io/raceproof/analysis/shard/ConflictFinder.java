package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Position;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Pairs each access with the latest conflicting access of every variant on its resource, so that
 * cost is accesses times variants. Each key and each field has a read list and a write list, in
 * descending end time. A list is pruned while it is scanned. Not thread-safe.
 */
final class ConflictFinder {
  /** How much later than it did a detached access is assumed able to run. */
  static final long DETACHED_DELAY_MICROS = 2_000_000;

  private static final int MAX_VARIANT_COUNT = 256;
  private static final int SKIP_BUDGET_PER_ACCESS = 32;
  private static final int MAX_SKIP_BUDGET = 1 << 21;
  private static final int PREFETCH_COUNT = 64;
  private static final int PATTERN_SLOT_COUNT = 4096;
  private static final int PARTICIPANT_CACHE_SIZE = 256;

  private final AccessLog log;
  private final ListHeads heads;
  private final long horizonMicros;
  private final Consumer<Conflict> consumer;

  /** The latest end of a detached access, by pattern. A collision only lengthens a scan. */
  private final long[] detachedEndMicros = new long[PATTERN_SLOT_COUNT];

  /** On a hot key, one access is the partner of several that follow it closely. */
  private final @Nullable Participant[] recentParticipants =
      new Participant[PARTICIPANT_CACHE_SIZE];

  // The variants that the current scan has met. Each keeps the entries of two traces, so that an
  // access finds a partner outside its own.
  private final long[] variantIds = new long[MAX_VARIANT_COUNT];
  private final long[] variantTraceIds = new long[MAX_VARIANT_COUNT];
  private final boolean[] variantFull = new boolean[MAX_VARIANT_COUNT];
  private int variantCount;

  /**
   * How many newer entries late accesses may still pass without pruning them. It keeps the cost of
   * a late backlog on a hot key linear.
   */
  private int skipBudget = MAX_SKIP_BUDGET;

  private enum Retention {
    PAIR,
    KEEP,
    REMOVE
  }

  ConflictFinder(AccessLog log, long horizonMicros, Consumer<Conflict> consumer) {
    this.log = log;
    this.heads = new ListHeads(log);
    this.horizonMicros = horizonMicros;
    this.consumer = consumer;
  }

  /** Reports the conflicts of {@code current} with the participants passed before it. */
  void findConflicts(Participant current) {
    if (current.index() % PREFETCH_COUNT == 0) {
      prefetchLists(current.index());
    }
    skipBudget = Math.min(MAX_SKIP_BUDGET, skipBudget + SKIP_BUDGET_PER_ACCESS);
    AccessRecord access = current.access();
    recentParticipants[(int) (current.index() % PARTICIPANT_CACHE_SIZE)] = current;
    if (access.site().detached()) {
      int slot = getPatternSlot(access);
      detachedEndMicros[slot] = Math.max(detachedEndMicros[slot], access.position().endMicros());
    }
    log.setVariantId(current.index(), current.variantId());
    for (long index : current.concurrentIndexes()) {
      AccessRecord other = log.getAccess(index);
      if ((current.isWrite() || other.type().isWrite()) && access.overlapsField(other)) {
        reportConflict(current, index, Conflict.Relation.SAME_TRACE);
      }
    }
    updateLists(current, Hashing.mixBits(access.keyHash()), AccessLog.Link.OLDER_ON_KEY);
    if (access.fieldHash() != 0) {
      updateLists(
          current,
          Hashing.combineHashes(access.keyHash(), access.fieldHash()),
          AccessLog.Link.OLDER_ON_FIELD);
    }
  }

  private void prefetchLists(long fromIndex) {
    long[] listIds = new long[(int) Math.min(PREFETCH_COUNT, log.getNextIndex() - fromIndex)];
    Arrays.setAll(listIds, offset -> Hashing.mixBits(log.getKeyHash(fromIndex + offset)));
    heads.prefetchSlots(listIds, listIds.length);
  }

  private void updateLists(Participant current, long resourceHash, AccessLog.Link link) {
    long readListId = resourceHash & ~1L;
    long writeListId = resourceHash | 1;
    scanList(current, writeListId, link, current.access().type() == AccessType.WRITE);
    if (current.isWrite()) {
      scanList(current, readListId, link, false);
    }
    insertEntry(current, current.isWrite() ? writeListId : readListId, link);
  }

  private void scanList(
      Participant current, long listId, AccessLog.Link link, boolean includeSequential) {
    Position position = current.getPosition();
    long horizonStartMicros = position.endMicros() - horizonMicros;
    long fromMicros =
        current.access().site().detached() ? horizonStartMicros : findScanStart(current.access());
    // Two field accesses meet in the field's lists instead.
    boolean wholeKeyOnly = link == AccessLog.Link.OLDER_ON_KEY && current.access().fieldHash() != 0;
    variantCount = 0;
    long newerIndex = AccessLog.NONE;
    for (long index = heads.getHead(listId);
        index != AccessLog.NONE;
        index = log.getLink(index, link)) {
      if (skipBudget > 0 && isSequentialSuccessor(index, current.access())) {
        skipBudget--;
        newerIndex = index;
        continue;
      }
      boolean consecutive = includeSequential && variantCount == 0;
      if (log.endsBefore(
          index, consecutive ? Math.min(fromMicros, horizonStartMicros) : fromMicros)) {
        return;
      }
      Retention retention = decideRetention(index, position);
      if (retention == Retention.REMOVE) {
        log.setLink(newerIndex, link, log.getLink(index, link));
        continue;
      }
      newerIndex = index;
      if (retention == Retention.PAIR && !(wholeKeyOnly && log.getFieldHash(index) != 0)) {
        Participant recent = findRecentParticipant(index);
        Conflict.Relation relation =
            findRelation(current.access(), recent != null ? recent.access() : log.getAccess(index));
        if (relation != Conflict.Relation.SEQUENTIAL || consecutive) {
          reportConflict(current, index, relation);
        }
      }
    }
  }

  /** Such an entry follows a late access, and must not displace the partners behind it. */
  private boolean isSequentialSuccessor(long index, AccessRecord access) {
    return !log.endsBefore(index, access.position().endMicros() + 1)
        && findRelation(access, log.getAccess(index)) == Conflict.Relation.SEQUENTIAL;
  }

  /** An access from before the trace's start is a partner only if it is detached. */
  private long findScanStart(AccessRecord access) {
    long delayableMicros = access.position().startMicros() - DETACHED_DELAY_MICROS;
    long traceStartMicros = access.position().traceStartMicros();
    return detachedEndMicros[getPatternSlot(access)] < delayableMicros
        ? traceStartMicros
        : Math.min(traceStartMicros, delayableMicros);
  }

  private static int getPatternSlot(AccessRecord access) {
    return (int) access.patternId() & (PATTERN_SLOT_COUNT - 1);
  }

  private Retention decideRetention(long index, Position current) {
    long variantId = log.getVariantId(index) + (log.getFieldHash(index) == 0 ? 0 : 1);
    long traceId = log.getTraceId(index);
    for (int variant = 0; variant < variantCount; variant++) {
      if (variantIds[variant] == variantId) {
        if (variantFull[variant] || variantTraceIds[variant] == traceId) {
          return Retention.REMOVE;
        }
        variantFull[variant] = true;
        return variantTraceIds[variant] == current.traceId() ? Retention.PAIR : Retention.KEEP;
      }
    }
    if (variantCount == MAX_VARIANT_COUNT) {
      return Retention.REMOVE;
    }
    variantIds[variantCount] = variantId;
    variantTraceIds[variantCount] = traceId;
    variantFull[variantCount++] = false;
    return traceId == current.traceId() ? Retention.KEEP : Retention.PAIR;
  }

  /** Inserts by end time. Only an access that arrived behind the watermark passes any entry. */
  private void insertEntry(Participant current, long listId, AccessLog.Link link) {
    long headIndex = heads.replaceHead(listId, current.index());
    long newerIndex = AccessLog.NONE;
    long olderIndex = headIndex;
    variantCount = 0;
    while (olderIndex != AccessLog.NONE
        && !log.endsBefore(olderIndex, current.getPosition().endMicros() + 1)) {
      skipBudget = Math.max(0, skipBudget - 1);
      if (skipBudget == 0
          && decideRetention(olderIndex, current.getPosition()) == Retention.REMOVE) {
        log.setLink(newerIndex, link, log.getLink(olderIndex, link));
      } else {
        newerIndex = olderIndex;
      }
      olderIndex = log.getLink(olderIndex, link);
    }
    log.setLink(current.index(), link, olderIndex);
    if (newerIndex != AccessLog.NONE) {
      log.setLink(newerIndex, link, current.index());
      heads.replaceHead(listId, headIndex);
    }
  }

  private void reportConflict(Participant current, long otherIndex, Conflict.Relation relation) {
    Participant recent = findRecentParticipant(otherIndex);
    Participant other = recent != null ? recent : Participant.load(log, otherIndex);
    if (current.isSubsumed(other.access())
        || other.isSubsumed(current.access())
        || isCommutative(current, other)) {
      return;
    }
    consumer.accept(
        other.getPosition().endMicros() <= current.getPosition().endMicros()
            ? new Conflict(other, current, relation)
            : new Conflict(current, other, relation));
  }

  private @Nullable Participant findRecentParticipant(long index) {
    Participant recent = recentParticipants[(int) (index % PARTICIPANT_CACHE_SIZE)];
    return recent != null && recent.index() == index ? recent : null;
  }

  private static Conflict.Relation findRelation(AccessRecord current, AccessRecord other) {
    boolean inOrder = other.position().endMicros() <= current.position().endMicros();
    AccessRecord earlier = inOrder ? other : current;
    AccessRecord later = inOrder ? current : other;
    long endMicros = earlier.position().endMicros();
    if (later.position().traceStartMicros() <= endMicros) {
      return Conflict.Relation.OVERLAPPING;
    }
    boolean delayable =
        earlier.site().detached()
            && later.position().startMicros() - endMicros <= DETACHED_DELAY_MICROS;
    return delayable || later.site().detached()
        ? Conflict.Relation.DETACHED
        : Conflict.Relation.SEQUENTIAL;
  }

  /** Whether both sides only increment, or only enqueue and dequeue, with no check before. */
  private static boolean isCommutative(Participant left, Participant right) {
    if (hasCheck(left) || hasCheck(right)) {
      return false;
    }
    return (left.access().type() == AccessType.INCREMENT
            && right.access().type() == AccessType.INCREMENT)
        || (isQueueOperation(left.access()) && isQueueOperation(right.access()));
  }

  private static boolean hasCheck(Participant participant) {
    return participant.first().type() != participant.access().type();
  }

  /** An access by a root entry is the pop that delivered its message. */
  private static boolean isQueueOperation(AccessRecord access) {
    StepPath path = access.position().label().path();
    return access.type() == AccessType.APPEND || (path.depth() == 1 && path.getStep(0) == 0);
  }
}
