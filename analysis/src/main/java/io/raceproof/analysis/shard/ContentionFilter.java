package io.raceproof.analysis.shard;

import io.raceproof.protocol.event.AccessType;

/**
 * Decides from the log's links alone that an access has no partner, as most have none. Not
 * thread-safe.
 */
final class ContentionFilter {
  private static final int MAX_WALK_COUNT = 16;
  private static final int PATTERN_SLOT_COUNT = 1 << 14;

  private final AccessLog log;
  private final long horizonMicros;

  /** The latest end of a detached access, by pattern. A collision only lengthens a scan. */
  private final long[] detachedEndMicros = new long[PATTERN_SLOT_COUNT];

  /** The same for an access other than an increment without a check. */
  private final long[] noncommutativeEndMicros = new long[PATTERN_SLOT_COUNT];

  ContentionFilter(AccessLog log, long horizonMicros) {
    this.log = log;
    this.horizonMicros = horizonMicros;
  }

  /** Call it for every entry, before any other method. See {@link Participant#hasCheck}. */
  void observeEntry(long index, boolean hasCheck) {
    SiteOperation operation = log.getOperation(index);
    if (hasCheck || operation.type != AccessType.INCREMENT) {
      int slot = getPatternSlot(operation);
      noncommutativeEndMicros[slot] =
          Math.max(noncommutativeEndMicros[slot], log.getEndMicros(index));
    }
    if (operation.isDetached()) {
      int slot = getPatternSlot(operation);
      detachedEndMicros[slot] = Math.max(detachedEndMicros[slot], log.getEndMicros(index));
    }
  }

  /**
   * Returns false only if no scan for this entry could meet a conflicting access of another trace.
   */
  boolean mayHavePartner(long index) {
    AccessLog.Link link =
        log.isWrite(index) ? AccessLog.Link.PREVIOUS_ON_KEY : AccessLog.Link.PREVIOUS_WRITE;
    if (log.getLink(index, link) == AccessLog.NONE) {
      return false;
    }
    long scanStartMicros = findScanStart(index);
    if (noncommutativeEndMicros[getPatternSlot(log.getOperation(index))]
        < Math.min(scanStartMicros, log.getEndMicros(index))) {
      return false;
    }
    return mayReachOtherTrace(index, link, scanStartMicros)
        || (log.getOperation(index).type == AccessType.WRITE
            && mayReachOtherTrace(
                index, AccessLog.Link.PREVIOUS_WRITE, log.getEndMicros(index) - horizonMicros));
  }

  /** An access from before the trace's start is a partner only if either is detached. */
  long findScanStart(long index) {
    SiteOperation operation = log.getOperation(index);
    if (operation.isDetached()) {
      return log.getEndMicros(index) - horizonMicros;
    }
    long delayableMicros = log.getStartMicros(index) - ConflictFinder.DETACHED_DELAY_MICROS;
    long traceStartMicros = log.getTraceStartMicros(index);
    return detachedEndMicros[getPatternSlot(operation)] < delayableMicros
        ? traceStartMicros
        : Math.min(traceStartMicros, delayableMicros);
  }

  private boolean mayReachOtherTrace(long index, AccessLog.Link link, long fromMicros) {
    long olderIndex = log.getLink(index, link);
    for (int count = 0; log.reachesTime(olderIndex, fromMicros); count++) {
      if (count == MAX_WALK_COUNT
          || (log.getTraceId(olderIndex) != log.getTraceId(index)
              && log.getEndMicros(olderIndex) >= fromMicros)) {
        return true;
      }
      olderIndex = log.getLink(olderIndex, link);
    }
    return false;
  }

  private static int getPatternSlot(SiteOperation operation) {
    return (int) operation.patternId & (PATTERN_SLOT_COUNT - 1);
  }
}
