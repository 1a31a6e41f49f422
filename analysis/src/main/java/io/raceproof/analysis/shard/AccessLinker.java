package io.raceproof.analysis.shard;

import static io.raceproof.analysis.shard.AccessLog.NONE;
import static io.raceproof.analysis.shard.ListHeads.GROUP_SIZE;

import io.raceproof.analysis.shard.AccessLog.Link;
import io.raceproof.analysis.shard.PackedAccesses.Flag;
import io.raceproof.protocol.codec.Hashing;
import java.util.stream.LongStream;

/**
 * Links each new log entry to the previous access, the previous write and its trace's previous
 * access on its key. That takes one hash probe: a trace's accesses are found by walking the key's
 * list back to the trace's start. Only a key on which that walk gets long is indexed by trace. Not
 * thread-safe.
 */
final class AccessLinker {
  private static final int MAX_WALK_COUNT = 16;
  private static final long MAX_WALK_MICROS = 1_000_000;

  private final AccessLog log;
  private final ListHeads keyHeads;
  private final ListHeads traceHeads;
  private final long[] listIds = new long[GROUP_SIZE];
  private final long[] repeatedIndexes = new long[GROUP_SIZE];
  private final long[] previousIndexes = new long[GROUP_SIZE];
  private long nextIndex;

  AccessLinker(AccessLog log) {
    this.log = log;
    keyHeads = new ListHeads(log, index -> Hashing.mixBits(log.getKeyHash(index)));
    traceHeads = new ListHeads(log, this::getTraceListId);
  }

  /** Links the entries that were appended since the previous call. */
  void linkNewEntries() {
    while (nextIndex < log.getNextIndex()) {
      linkGroup((int) Math.min(GROUP_SIZE, log.getNextIndex() - nextIndex));
    }
  }

  /** Returns the indexes of the key's entries, in descending order. */
  LongStream streamKeyIndexes(long keyHash) {
    return LongStream.iterate(
        keyHeads.getHead(Hashing.mixBits(keyHash)),
        index -> index != NONE,
        index -> log.getLink(index, Link.PREVIOUS_ON_KEY));
  }

  /** Returns the last write that was appended for the key, or {@code NONE}. */
  long findLatestWrite(long keyHash) {
    long head = keyHeads.getHead(Hashing.mixBits(keyHash));
    return head == NONE || log.isWrite(head) ? head : log.getLink(head, Link.PREVIOUS_WRITE);
  }

  /** Ends the lists of the entry's key and trace, so that no later entry links to them. */
  void removeLists(long index) {
    keyHeads.removeList(Hashing.mixBits(log.getKeyHash(index)));
    traceHeads.removeList(getTraceListId(index));
  }

  long getBytes() {
    return keyHeads.getBytes() + traceHeads.getBytes();
  }

  private void linkGroup(int count) {
    for (int offset = 0; offset < count; offset++) {
      listIds[offset] = Hashing.mixBits(log.getKeyHash(nextIndex + offset));
    }
    keyHeads.prefetchHeads(listIds, count);
    int repeatedCount = 0;
    for (int offset = 0; offset < count; offset++, nextIndex++) {
      long previousIndex = keyHeads.replaceHead(listIds[offset], nextIndex);
      if (previousIndex != NONE) {
        repeatedIndexes[repeatedCount] = nextIndex;
        previousIndexes[repeatedCount++] = previousIndex;
      }
    }
    prefetchTraceHeads(repeatedCount);
    for (int offset = 0; offset < repeatedCount; offset++) {
      linkEntry(repeatedIndexes[offset], previousIndexes[offset]);
    }
  }

  private void prefetchTraceHeads(int repeatedCount) {
    int count = 0;
    for (int offset = 0; offset < repeatedCount; offset++) {
      long index = repeatedIndexes[offset];
      if (log.reachesTime(previousIndexes[offset], log.getTraceStartMicros(index))
          && log.getTraceId(previousIndexes[offset]) != log.getTraceId(index)) {
        listIds[count++] = getTraceListId(index);
      }
    }
    traceHeads.prefetchHeads(listIds, count);
  }

  private void linkEntry(long index, long previousIndex) {
    log.setLink(index, Link.PREVIOUS_ON_KEY, previousIndex);
    long writeIndex =
        log.isWrite(previousIndex)
            ? previousIndex
            : log.getLink(previousIndex, Link.PREVIOUS_WRITE);
    log.setLink(index, Link.PREVIOUS_WRITE, writeIndex);
    if (writeIndex != NONE && log.isWrite(index)) {
      log.setLink(writeIndex, Link.NEXT_WRITE, index);
    }
    long neighborIndex = findPreviousInTrace(index, previousIndex);
    if (neighborIndex != NONE) {
      log.setLink(index, Link.PREVIOUS_IN_TRACE, neighborIndex);
      log.setLink(neighborIndex, Link.NEXT_IN_TRACE, index);
    }
  }

  private long findPreviousInTrace(long index, long previousIndex) {
    long traceId = log.getTraceId(index);
    long traceStartMicros = log.getTraceStartMicros(index);
    // The walk of a late access would pass every newer entry, at a cache miss each.
    int maxWalkCount =
        log.reachesTime(previousIndex, traceStartMicros + MAX_WALK_MICROS) ? 1 : MAX_WALK_COUNT;
    long olderIndex = previousIndex;
    for (int count = 0; log.reachesTime(olderIndex, traceStartMicros); count++) {
      if (log.getTraceId(olderIndex) == traceId) {
        return olderIndex;
      }
      if (count == maxWalkCount) {
        log.markKeyEntries(
            previousIndex,
            Flag.INDEXED_BY_TRACE,
            entry -> traceHeads.replaceHead(getTraceListId(entry), entry));
      }
      if (log.hasFlag(olderIndex, Flag.INDEXED_BY_TRACE)) {
        return traceHeads.getHead(getTraceListId(index));
      }
      olderIndex = log.getLink(olderIndex, Link.PREVIOUS_ON_KEY);
    }
    return NONE;
  }

  private long getTraceListId(long index) {
    return Hashing.combineHashes(log.getKeyHash(index), log.getTraceId(index));
  }
}
