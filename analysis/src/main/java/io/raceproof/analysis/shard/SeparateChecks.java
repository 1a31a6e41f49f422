package io.raceproof.analysis.shard;

import io.raceproof.analysis.shard.PackedAccesses.Flag;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.witness.Anomaly;
import java.util.Arrays;
import java.util.List;

/**
 * Finds two writes at one site that follow two read-only traces at another. They may be two
 * workflows that each check in one request and act in a later one. Only the whole traces can tell.
 * Not thread-safe.
 */
final class SeparateChecks {
  private static final int MAX_WALK_COUNT = 64;
  private static final int MAX_SITE_CHECK_COUNT = 6;
  private static final int MAX_CHECK_COUNT = 24;

  /** How many steps a search for the checks of a write may take. */
  private static final int MAX_CHECK_WALK_COUNT = 1 << 14;

  private static final int WALK_BUDGET_PER_ACCESS = 4;
  private static final int MAX_WALK_BUDGET = 1 << 20;

  private final AccessLog log;
  private final long horizonMicros;
  private final ParticipantCursor partners;
  private final long[] checkIndexes = new long[MAX_CHECK_COUNT];
  private final boolean orderedPass;
  private int checkCount;
  private int walkCount;

  /** The steps that searches may still take past {@link #MAX_WALK_COUNT} each. */
  private int walkBudget = MAX_WALK_BUDGET;

  SeparateChecks(AccessLog log, long horizonMicros, boolean orderedPass) {
    this.orderedPass = orderedPass;
    this.log = log;
    this.horizonMicros = horizonMicros;
    partners = new ParticipantCursor(log);
  }

  /** Gives {@code selector} the conflict, if any, whose later write is at {@code cursor}. */
  void findConflict(ParticipantCursor cursor, WitnessSelector selector) {
    long index = cursor.getIndex();
    SiteOperation operation = log.getOperation(index);
    if (!log.hasFlag(index, Flag.KEY_READ)
        || operation.type == AccessType.READ
        || log.getLink(index, AccessLog.Link.PREVIOUS_WRITE) == AccessLog.NONE
        || !(operation.trySample(log.getEndMicros(index), orderedPass) || crossesZero(index))) {
      return;
    }
    long earlierIndex = findEarlierWrite(index);
    if (earlierIndex == AccessLog.NONE) {
      return;
    }
    // Half of the budget is reserved for decrements below zero.
    int extraWalkCount = Math.max(0, walkBudget - (crossesZero(index) ? 0 : MAX_WALK_BUDGET / 2));
    long checkIndex =
        loadChecks(
            earlierIndex,
            Math.min(MAX_CHECK_WALK_COUNT, MAX_WALK_COUNT + extraWalkCount),
            /* all= */ false);
    if (checkIndex != AccessLog.NONE) {
      Conflict conflict =
          new Conflict(
              partners.loadParticipant(earlierIndex),
              cursor.toParticipant(),
              Conflict.Relation.CHECKED_EARLIER);
      ValueKind kind = ValueKind.of(conflict);
      // Nothing shows yet that the writes raced, so they count as no occurrence.
      selector.addConflict(
          conflict,
          Anomaly.NONE,
          kind == ValueKind.OTHER ? ValueKind.of(log.getBefore(checkIndex), -1, -1) : kind,
          0);
    }
  }

  /** Call it for every access. */
  void refillBudget() {
    walkBudget = Math.min(MAX_WALK_BUDGET, walkBudget + WALK_BUDGET_PER_ACCESS);
  }

  void resetBudget() {
    walkBudget = MAX_WALK_BUDGET;
  }

  /** Returns the traces that only read the key before {@code write}, latest first. */
  List<Long> listCheckTraceIds(Participant write) {
    if (write.index() < log.getFirstIndex()) {
      return List.of();
    }
    loadChecks(write.index(), MAX_CHECK_WALK_COUNT, /* all= */ true);
    return Arrays.stream(checkIndexes, 0, checkCount).mapToObj(log::getTraceId).toList();
  }

  private boolean crossesZero(long index) {
    return log.getOperation(index).type == AccessType.INCREMENT
        && log.getAfter(index).number() < 0
        && log.getBefore(index).number() >= 0;
  }

  private long findEarlierWrite(long index) {
    long earlierIndex = log.getLink(index, AccessLog.Link.PREVIOUS_WRITE);
    long fromMicros = log.getEndMicros(index) - horizonMicros;
    for (int count = 0;
        count < MAX_WALK_COUNT && log.reachesTime(earlierIndex, fromMicros);
        count++) {
      if (log.getOperation(earlierIndex).site.siteId() == log.getOperation(index).site.siteId()
          && log.getTraceId(earlierIndex) != log.getTraceId(index)
          && shareField(earlierIndex, index)) {
        return earlierIndex;
      }
      earlierIndex = log.getLink(earlierIndex, AccessLog.Link.PREVIOUS_WRITE);
    }
    return AccessLog.NONE;
  }

  /**
   * Loads the checks before {@code writeIndex}, and returns one that shares its site with another.
   * Unless {@code all} is set, it stops at that one.
   */
  private long loadChecks(long writeIndex, int maxWalkCount, boolean all) {
    checkCount = 0;
    walkCount = 0;
    long sharedIndex = AccessLog.NONE;
    long fromMicros = log.getEndMicros(writeIndex) - horizonMicros;
    for (long index = writeIndex;
        (all || sharedIndex == AccessLog.NONE) && checkCount < MAX_CHECK_COUNT; ) {
      index = findPreviousCheck(index, fromMicros, maxWalkCount);
      if (index == AccessLog.NONE) {
        break;
      }
      if (shareField(index, writeIndex)) {
        int siteCheckCount = countChecks(log.getOperation(index).stepHash);
        if (siteCheckCount < MAX_SITE_CHECK_COUNT) {
          checkIndexes[checkCount++] = index;
        }
        if (siteCheckCount == 1 && sharedIndex == AccessLog.NONE) {
          sharedIndex = index;
        }
      }
    }
    walkBudget -= Math.max(0, walkCount - MAX_WALK_COUNT);
    return sharedIndex;
  }

  /**
   * Returns the key's latest check before {@code startIndex}, or {@code NONE} past a limit. An
   * entry that is no check never becomes one, so a skip link records how far the walk got, and no
   * later walk repeats it.
   */
  private long findPreviousCheck(long startIndex, long fromMicros, int maxWalkCount) {
    long checkIndex = AccessLog.NONE;
    long lastIndex = startIndex;
    while (checkIndex == AccessLog.NONE && walkCount < maxWalkCount) {
      long index =
          log.getLink(
              lastIndex,
              log.hasLink(lastIndex, AccessLog.Link.SKIP_TO_CHECK)
                  ? AccessLog.Link.SKIP_TO_CHECK
                  : AccessLog.Link.PREVIOUS_ON_KEY);
      if (!log.reachesTime(index, fromMicros)) {
        break;
      }
      walkCount++;
      lastIndex = index;
      checkIndex = isCheck(index) ? index : AccessLog.NONE;
    }
    if (lastIndex != startIndex
        && lastIndex != log.getLink(startIndex, AccessLog.Link.PREVIOUS_ON_KEY)) {
      log.setLink(startIndex, AccessLog.Link.SKIP_TO_CHECK, lastIndex);
    }
    return checkIndex;
  }

  private int countChecks(long stepHash) {
    int count = 0;
    for (int offset = 0; offset < checkCount; offset++) {
      count += log.getOperation(checkIndexes[offset]).stepHash == stepHash ? 1 : 0;
    }
    return count;
  }

  /** Whether the entry is its trace's last access to the key, and a read that follows no write. */
  private boolean isCheck(long index) {
    long previousIndex = log.getLink(index, AccessLog.Link.PREVIOUS_IN_TRACE);
    return log.getOperation(index).type == AccessType.READ
        && log.getLink(index, AccessLog.Link.NEXT_IN_TRACE) == AccessLog.NONE
        && (previousIndex == AccessLog.NONE || !log.isWrite(previousIndex));
  }

  private boolean shareField(long index, long otherIndex) {
    return AccessRecord.fieldsOverlap(log.getFieldHash(index), log.getFieldHash(otherIndex));
  }
}
