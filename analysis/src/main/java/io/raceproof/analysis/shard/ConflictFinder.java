package io.raceproof.analysis.shard;

import io.raceproof.analysis.shard.PackedAccesses.Flag;
import io.raceproof.analysis.shard.ScannedVariants.Retention;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Position;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Pairs each access with the latest conflicting access of every variant on its resource, so that
 * cost is accesses times variants. Each key and each field has a read list and a write list, in
 * descending end time. A list is pruned while it is scanned. A key's accesses enter the lists only
 * once one of them may conflict, so most keys never have any. Where frequent sites have more
 * partners than the {@link PairBudget} allows, they are paired with the latest. Not thread-safe.
 */
final class ConflictFinder {
  /** How much later than it did a detached access is assumed able to run. */
  static final long DETACHED_DELAY_MICROS = 2_000_000;

  private static final int SKIP_BUDGET_PER_PAIRING = 32;
  private static final int MAX_SKIP_BUDGET = 1 << 20;

  private static final int PARTICIPANT_CACHE_SIZE = 256;

  interface Listener {
    /** Returns whether the conflict's class only samples one of its sides. */
    boolean onConflict(Conflict conflict);
  }

  private final AccessLog log;
  private final ContentionFilter filter;
  private final ListHeads keyHeads;
  private final ListHeads fieldHeads;
  private final ParticipantCursor partners;
  private final long horizonMicros;
  private final boolean orderedPass;
  private final FleetWideKeys fleetWideKeys;
  private final Listener listener;
  private final BiConsumer<Conflict, PruningLimit> limitConsumer;

  /** On a hot key, one access is the partner of several that follow it closely. */
  private final @Nullable Participant[] recentParticipants =
      new Participant[PARTICIPANT_CACHE_SIZE];

  private final ScannedVariants variants;

  /**
   * How many newer entries late accesses may still pass without pruning them. It keeps the cost of
   * a late backlog on a hot key linear.
   */
  private int skipBudget = MAX_SKIP_BUDGET;

  /** The same for the writes that {@link #findConflictOfLateCheck} passes. */
  private int searchBudget = MAX_SKIP_BUDGET;

  private final PairBudget pairBudget = new PairBudget();

  ConflictFinder(
      AccessLog log,
      long horizonMicros,
      boolean orderedPass,
      FleetWideKeys fleetWideKeys,
      Listener listener,
      BiConsumer<Conflict, PruningLimit> limitConsumer) {
    this.log = log;
    this.filter = new ContentionFilter(log, horizonMicros);
    this.variants = new ScannedVariants(log);
    this.keyHeads = createHeads(AccessLog.Link.OLDER_ON_KEY);
    this.fieldHeads = createHeads(AccessLog.Link.OLDER_ON_FIELD);
    this.partners = new ParticipantCursor(log);
    this.horizonMicros = horizonMicros;
    this.orderedPass = orderedPass;
    this.fleetWideKeys = fleetWideKeys;
    this.listener = listener;
    this.limitConsumer = limitConsumer;
  }

  /** Makes the access at {@code cursor} a possible partner. Call it first, for every entry. */
  void registerEntry(ParticipantCursor cursor) {
    long index = cursor.getIndex();
    filter.observeEntry(index, cursor.hasCheck());
    long previousIndex = log.getLink(index, AccessLog.Link.PREVIOUS_IN_TRACE);
    log.inheritFlag(index, previousIndex, Flag.TRACE_FORKED, cursor.getConcurrentCount() > 0);
    log.inheritFlag(index, previousIndex, Flag.TRACE_WROTE, log.isWrite(index));
  }

  /** Reports the conflicts of the access at {@code cursor} with those passed before it. */
  void findConflicts(ParticipantCursor cursor) {
    long index = cursor.getIndex();
    if (cursor.getOmittedIndex() != AccessLog.NONE
        && log.hasFlag(index, Flag.TRACE_FORKED)
        && log.hasFlag(index, Flag.TRACE_WROTE)) {
      limitConsumer.accept(
          createConflict(
              cursor.toParticipant(),
              partners.loadParticipant(cursor.getOmittedIndex()),
              Conflict.Relation.SAME_TRACE),
          PruningLimit.NEIGHBOR_COUNT);
    }
    if (hasPartnerInTrace(cursor) || filter.mayHavePartner(index)) {
      pairAccess(cursor);
    }
  }

  /**
   * Searches the unpruned writes for a partner of the check-then-write to which the late access at
   * {@code cursor} belongs. The pruned lists may have lost it, and the write may have been paired
   * without its check.
   */
  void findConflictOfLateCheck(ParticipantCursor cursor) {
    long writeIndex = log.isWrite(cursor.getIndex()) ? cursor.getIndex() : cursor.findLaterWrite();
    // A later entry will be paired with the check in place.
    if (writeIndex == AccessLog.NONE || writeIndex > cursor.getIndex()) {
      return;
    }
    Participant writer = partners.loadParticipant(writeIndex);
    Position position = writer.getPosition();
    for (long index = log.getLink(cursor.getIndex(), AccessLog.Link.PREVIOUS_WRITE);
        writer.hasCheck()
            && searchBudget > 0
            && log.reachesTime(index, position.traceStartMicros());
        index = log.getLink(index, AccessLog.Link.PREVIOUS_WRITE)) {
      searchBudget--;
      if (log.endsBefore(index, position.endMicros())
          && !log.endsBefore(index, position.traceStartMicros())
          && log.getTraceId(index) != position.traceId()
          && AccessRecord.fieldsOverlap(writer.access().fieldHash(), log.getFieldHash(index))) {
        reportConflict(writer, index, Conflict.Relation.OVERLAPPING);
        return;
      }
    }
  }

  /** Reports that the entry at {@code index}, which is out of order, may have missed a partner. */
  void reportLateness(long index) {
    if (index >= log.getFirstIndex()
        && (log.isWrite(index)
            || log.getLink(index, AccessLog.Link.PREVIOUS_WRITE) != AccessLog.NONE)) {
      Participant late = partners.loadParticipant(index);
      limitConsumer.accept(
          new Conflict(late, late, Conflict.Relation.SAME_TRACE), PruningLimit.LATENESS);
    }
  }

  /** Empties the pruned lists to which the entry at {@code index} belongs. */
  void removeLists(long index) {
    keyHeads.removeList(getListId(index, AccessLog.Link.OLDER_ON_KEY, log.isWrite(index)));
    fieldHeads.removeList(getListId(index, AccessLog.Link.OLDER_ON_FIELD, log.isWrite(index)));
  }

  long getBytes() {
    return keyHeads.getBytes() + fieldHeads.getBytes();
  }

  private ListHeads createHeads(AccessLog.Link link) {
    return new ListHeads(log, index -> getListId(index, link, log.isWrite(index)));
  }

  private ListHeads getHeads(AccessLog.Link link) {
    return link.equals(AccessLog.Link.OLDER_ON_KEY) ? keyHeads : fieldHeads;
  }

  private void pairAccess(ParticipantCursor cursor) {
    skipBudget = Math.min(MAX_SKIP_BUDGET, skipBudget + SKIP_BUDGET_PER_PAIRING);
    searchBudget = Math.min(MAX_SKIP_BUDGET, searchBudget + SKIP_BUDGET_PER_PAIRING);
    if (!orderedPass) {
      log.getOperation(cursor.getIndex()).recordPairing(log.getEndMicros(cursor.getIndex()));
    }
    Participant current = cursor.toParticipant();
    cursor.storeVariantDigest();
    AccessRecord access = current.access();
    recentParticipants[(int) (current.index() % PARTICIPANT_CACHE_SIZE)] = current;
    for (int offset = 0; offset < cursor.getConcurrentCount(); offset++) {
      long index = cursor.getConcurrentIndex(offset);
      if (mayConflict(current.index(), index)) {
        reportConflict(current, index, Conflict.Relation.SAME_TRACE);
      }
    }
    insertEntriesThrough(log.getLink(current.index(), AccessLog.Link.PREVIOUS_ON_KEY));
    scanLists(current, AccessLog.Link.OLDER_ON_KEY);
    if (access.fieldHash() != 0) {
      scanLists(current, AccessLog.Link.OLDER_ON_FIELD);
    }
  }

  /** Parallel branches often only read a key, such as a session. */
  private boolean hasPartnerInTrace(ParticipantCursor cursor) {
    for (int offset = 0; offset < cursor.getConcurrentCount(); offset++) {
      if (mayConflict(cursor.getIndex(), cursor.getConcurrentIndex(offset))) {
        return true;
      }
    }
    return false;
  }

  private boolean mayConflict(long index, long otherIndex) {
    return (log.isWrite(index) || log.isWrite(otherIndex))
        && AccessRecord.fieldsOverlap(log.getFieldHash(index), log.getFieldHash(otherIndex));
  }

  private void insertEntriesThrough(long lastIndex) {
    log.markKeyEntries(
        lastIndex,
        Flag.IN_PRUNED_LISTS,
        index -> {
          insertEntry(index, AccessLog.Link.OLDER_ON_KEY);
          if (log.getFieldHash(index) != 0) {
            insertEntry(index, AccessLog.Link.OLDER_ON_FIELD);
          }
        });
  }

  private long getListId(long index, AccessLog.Link link, boolean writes) {
    long resourceHash =
        link.equals(AccessLog.Link.OLDER_ON_KEY)
            ? Hashing.mixBits(log.getKeyHash(index))
            : Hashing.combineHashes(log.getKeyHash(index), log.getFieldHash(index));
    return writes ? resourceHash | 1 : resourceHash & ~1L;
  }

  private void scanLists(Participant current, AccessLog.Link link) {
    scanList(
        current,
        getListId(current.index(), link, /* writes= */ true),
        link,
        current.access().type() == AccessType.WRITE);
    if (current.isWrite()) {
      scanList(current, getListId(current.index(), link, /* writes= */ false), link, false);
    }
  }

  private void scanList(
      Participant current, long listId, AccessLog.Link link, boolean includeSequential) {
    Position position = current.getPosition();
    long horizonStartMicros = position.endMicros() - horizonMicros;
    long fromMicros = filter.findScanStart(current.index());
    // Two field accesses meet in the field's lists instead.
    boolean wholeKeyOnly =
        link.equals(AccessLog.Link.OLDER_ON_KEY) && current.access().fieldHash() != 0;
    boolean rare = log.getOperation(current.index()).isRarelyPaired();
    // Without a read, all conflicts of such a key have one class, so the latest stands for them.
    boolean singleClass =
        !log.hasFlag(current.index(), Flag.KEY_READ)
            && fleetWideKeys.isFleetWide(current.access().keyHash());
    boolean omissionReported = false;
    pairBudget.startScan();
    variants.startScan(/* passesFrequentSites= */ rare && pairBudget.canPassFrequentSites());
    long newerIndex = AccessLog.NONE;
    for (long index = getHeads(link).getHead(listId);
        index != AccessLog.NONE;
        index = log.getLink(index, link)) {
      if (skipBudget > 0 && isSequentialSuccessor(index, current.index())) {
        skipBudget--;
        if (!(wholeKeyOnly && log.getFieldHash(index) != 0) && isNextWrite(index, current, link)) {
          reportConflict(current, index, Conflict.Relation.SEQUENTIAL);
        }
        newerIndex = index;
        continue;
      }
      boolean consecutive = includeSequential && variants.isEmpty();
      if (log.endsBefore(
          index, consecutive ? Math.min(fromMicros, horizonStartMicros) : fromMicros)) {
        return;
      }
      Retention retention = variants.decideRetention(index, position.traceId());
      if (retention == Retention.PAST_LIMIT) {
        limitConsumer.accept(
            createConflict(
                current, partners.loadParticipant(index), findRelation(current.index(), index)),
            PruningLimit.VARIANT_COUNT);
        return;
      }
      if (retention == Retention.REMOVE) {
        log.setLink(newerIndex, link, log.getLink(index, link));
        continue;
      }
      newerIndex = index;
      if (retention == Retention.PAIR && !(wholeKeyOnly && log.getFieldHash(index) != 0)) {
        Conflict.Relation relation = findRelation(current.index(), index);
        if (singleClass && relation != Conflict.Relation.SEQUENTIAL) {
          if (reportConflict(current, index, relation)) {
            return;
          }
        } else if (relation != Conflict.Relation.SEQUENTIAL || consecutive) {
          omissionReported |= sampleConflict(current, index, relation, omissionReported);
        }
      }
    }
  }

  /**
   * Reports a conflict if the budget allows it or both accesses have one site. Otherwise it reports
   * the omission, unless {@code omissionReported}, and returns whether it did.
   */
  private boolean sampleConflict(
      Participant current, long otherIndex, Conflict.Relation relation, boolean omissionReported) {
    SiteOperation operation = log.getOperation(current.index());
    SiteOperation other = log.getOperation(otherIndex);
    if (operation.stepHash == other.stepHash) {
      reportConflict(current, otherIndex, relation);
      return false;
    }
    boolean rare = operation.isRarelyPaired() || other.isRarelyPaired();
    boolean admitted = pairBudget.hasPair(rare);
    Conflict conflict =
        admitted || !omissionReported ? findConflict(current, otherIndex, relation) : null;
    if (conflict == null) {
      return false;
    }
    if (admitted) {
      pairBudget.takePair(rare, listener.onConflict(conflict));
    } else {
      limitConsumer.accept(conflict, PruningLimit.PAIR_COUNT);
    }
    return !admitted;
  }

  /** Such an entry follows a late access, and must not displace the partners behind it. */
  private boolean isSequentialSuccessor(long index, long currentIndex) {
    return !log.endsBefore(index, log.getEndMicros(currentIndex) + 1)
        && findRelation(currentIndex, index) == Conflict.Relation.SEQUENTIAL;
  }

  /**
   * Whether the sequential successor {@code index} replaces the value of the late {@code current}.
   */
  private boolean isNextWrite(long index, Participant current, AccessLog.Link link) {
    long olderIndex = log.getLink(index, link);
    return current.isWrite()
        && log.getOperation(index).type == AccessType.WRITE
        && log.getTraceId(index) != current.getPosition().traceId()
        && (olderIndex == AccessLog.NONE
            || log.endsBefore(olderIndex, current.getPosition().endMicros() + 1))
        && log.endsBefore(index, current.getPosition().endMicros() + horizonMicros);
  }

  /** Inserts by end time. Only an access that arrived behind the watermark passes any entry. */
  private void insertEntry(long index, AccessLog.Link link) {
    long listId = getListId(index, link, log.isWrite(index));
    long headIndex = getHeads(link).replaceHead(listId, index);
    long newerIndex = AccessLog.NONE;
    long olderIndex = headIndex;
    variants.startScan(/* passesFrequentSites= */ false);
    while (olderIndex != AccessLog.NONE
        && !log.endsBefore(olderIndex, log.getEndMicros(index) + 1)) {
      skipBudget = Math.max(0, skipBudget - 1);
      if (skipBudget == 0
          && variants.decideRetention(olderIndex, log.getTraceId(index)) == Retention.REMOVE) {
        log.setLink(newerIndex, link, log.getLink(olderIndex, link));
      } else {
        newerIndex = olderIndex;
      }
      olderIndex = log.getLink(olderIndex, link);
    }
    log.setLink(index, link, olderIndex);
    if (newerIndex != AccessLog.NONE) {
      log.setLink(newerIndex, link, index);
      getHeads(link).replaceHead(listId, headIndex);
    }
  }

  /** Returns whether the accesses conflict. */
  private boolean reportConflict(Participant current, long otherIndex, Conflict.Relation relation) {
    Conflict conflict = findConflict(current, otherIndex, relation);
    if (conflict != null) {
      listener.onConflict(conflict);
    }
    return conflict != null;
  }

  /** Returns null if the accesses commute, or if one is a read that a write represents. */
  private @Nullable Conflict findConflict(
      Participant current, long otherIndex, Conflict.Relation relation) {
    Participant recent = findRecentParticipant(otherIndex);
    if (recent == null) {
      partners.moveTo(otherIndex);
    }
    // Most pairs on a shared counter or queue end here, before their accesses are decoded.
    if (!current.hasCheck()
        && !(recent != null ? recent.hasCheck() : partners.hasCheck())
        && areCommutative(current, otherIndex)) {
      return null;
    }
    Participant other = recent != null ? recent : partners.toParticipant();
    return current.isSubsumed(other.access()) || other.isSubsumed(current.access())
        ? null
        : createConflict(current, other, relation);
  }

  private static Conflict createConflict(
      Participant current, Participant other, Conflict.Relation relation) {
    return other.getPosition().endMicros() <= current.getPosition().endMicros()
        ? new Conflict(other, current, relation)
        : new Conflict(current, other, relation);
  }

  private @Nullable Participant findRecentParticipant(long index) {
    Participant recent = recentParticipants[(int) (index % PARTICIPANT_CACHE_SIZE)];
    return recent != null && recent.index() == index ? recent : null;
  }

  private Conflict.Relation findRelation(long currentIndex, long otherIndex) {
    boolean inOrder = log.getEndMicros(otherIndex) <= log.getEndMicros(currentIndex);
    long earlierIndex = inOrder ? otherIndex : currentIndex;
    long laterIndex = inOrder ? currentIndex : otherIndex;
    long endMicros = log.getEndMicros(earlierIndex);
    if (log.getTraceStartMicros(laterIndex) <= endMicros) {
      return Conflict.Relation.OVERLAPPING;
    }
    boolean delayable =
        log.getOperation(earlierIndex).isDetached()
            && log.getStartMicros(laterIndex) - endMicros <= DETACHED_DELAY_MICROS;
    return delayable || log.getOperation(laterIndex).isDetached()
        ? Conflict.Relation.DETACHED
        : Conflict.Relation.SEQUENTIAL;
  }

  /** Whether both sides increment, or enqueue and dequeue in an order that does not matter. */
  private boolean areCommutative(Participant current, long otherIndex) {
    long index = current.index();
    return (current.access().type() == AccessType.INCREMENT
            && log.getOperation(otherIndex).type == AccessType.INCREMENT)
        || (isQueueOperation(index)
            && isQueueOperation(otherIndex)
            && !areReorderedAppends(index, otherIndex));
  }

  /**
   * Whether one site appends against the start order of two requests. If they append to two lists
   * in opposite orders, that holds on one of the lists. The rows of a table have no order.
   */
  private boolean areReorderedAppends(long index, long otherIndex) {
    SiteOperation operation = log.getOperation(index);
    SiteOperation other = log.getOperation(otherIndex);
    return operation.type == AccessType.APPEND
        && other.type == AccessType.APPEND
        && operation.site.codeId() == other.site.codeId()
        && !operation.site.derivedValues()
        && Long.signum(log.getTraceStartMicros(index) - log.getTraceStartMicros(otherIndex))
                * Long.signum(log.getEndMicros(index) - log.getEndMicros(otherIndex))
            < 0;
  }

  /** An access by a root entry is the pop that delivered its message. */
  private boolean isQueueOperation(long index) {
    return log.getOperation(index).type == AccessType.APPEND || log.isRootEntry(index);
  }
}
