package io.raceproof.analysis.shard;

import static io.raceproof.analysis.shard.AccessLog.NONE;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/**
 * Maps the hash that identifies a list to the index of its first {@link AccessLog} entry, by open
 * addressing. A slot has only half of the hash, and the entry confirms a match. Only a rehash frees
 * the slots of lists that were removed or have left the log. Each segment rehashes alone, which
 * bounds the pause. Ids that differ only in bit 0 probe the same cache line. Not thread-safe.
 *
 * <pre>
 * slot = fingerprint (int32), pointer (uint32)
 * pointer: 0 if the slot is free, 1 if the list was removed, else 2 + index - the segment's base
 * </pre>
 */
final class ListHeads {
  /** The lookups whose cache misses overlap. */
  static final int GROUP_SIZE = 128;

  private static final int SEGMENT_COUNT = 1 << 9;
  private static final int MIN_SLOT_COUNT = 8;
  private static final long REMOVED_POINTER = 1;
  private static final long FIRST_POINTER = 2;
  private static final long POINTER_MASK = 0xffff_ffffL;

  private final AccessLog log;
  private final LongUnaryOperator getListId;
  private final long[][] segments = new long[SEGMENT_COUNT][MIN_SLOT_COUNT];
  private final long[] baseIndexes = new long[SEGMENT_COUNT];
  private final int[] usedSlotCounts = new int[SEGMENT_COUNT];
  private final long[] candidateIndexes = new long[GROUP_SIZE];
  private long[] liveSlots = new long[MIN_SLOT_COUNT];
  private long slotCount = (long) MIN_SLOT_COUNT * SEGMENT_COUNT;

  /** Keeps the compiler from removing the loads of {@link #prefetchHeads}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSum;

  /** {@code getListId} maps the index of an entry to the id of its list in this table. */
  ListHeads(AccessLog log, LongUnaryOperator getListId) {
    this.log = log;
    this.getListId = getListId;
  }

  long getBytes() {
    return slotCount * Long.BYTES;
  }

  long getHead(long listId) {
    int segment = getSegment(listId);
    return decodeHead(segment, segments[segment][findOffset(segment, listId)]);
  }

  /**
   * Loads the slots of up to {@link #GROUP_SIZE} lists, and then their first entries, in loops
   * without dependent loads, so that the cache misses overlap.
   */
  void prefetchHeads(long[] listIds, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      long[] slots = segments[getSegment(listIds[index])];
      int offset = getHomeOffset(slots, getFingerprint(listIds[index]));
      // A probe often continues into the next cache line.
      sum += slots[offset] + slots[Math.min(offset + 6, slots.length - 1)];
    }
    prefetchedSum += sum;

    int candidateCount = 0;
    for (int index = 0; index < count; index++) {
      int segment = getSegment(listIds[index]);
      long[] slots = segments[segment];
      long fingerprint = getFingerprint(listIds[index]);
      int offset = findFingerprint(slots, fingerprint, getHomeOffset(slots, fingerprint));
      long head = decodeHead(segment, slots[offset]);
      candidateIndexes[candidateCount] = head;
      candidateCount += head == NONE ? 0 : 1;
    }
    log.prefetchEntries(candidateIndexes, candidateCount);
  }

  /** Sets the head of a list and returns the previous head. */
  long replaceHead(long listId, long index) {
    int segment = getSegment(listId);
    if (index - baseIndexes[segment] + FIRST_POINTER > POINTER_MASK) {
      rehashSegment(segment);
    }
    long[] slots = segments[segment];
    int offset = findOffset(segment, listId);
    long previous = slots[offset];
    long previousHead = decodeHead(segment, previous);
    slots[offset] = getFingerprint(listId) | (index - baseIndexes[segment] + FIRST_POINTER);
    if (previous == 0 && ++usedSlotCounts[segment] > slots.length / 4 * 3) {
      rehashSegment(segment);
    }
    return previousHead;
  }

  void removeList(long listId) {
    int segment = getSegment(listId);
    int offset = findOffset(segment, listId);
    if (segments[segment][offset] != 0) {
      segments[segment][offset] = getFingerprint(listId) | REMOVED_POINTER;
    }
  }

  /** Leaves the segment about half full. It keeps its array if that fits, to create no garbage. */
  private void rehashSegment(int segment) {
    long[] slots = segments[segment];
    if (liveSlots.length < slots.length) {
      liveSlots = new long[2 * slots.length];
    }
    long shift = log.getFirstIndex() - baseIndexes[segment];
    int liveCount = 0;
    for (long slot : slots) {
      liveSlots[liveCount] = slot - shift;
      liveCount += (slot & POINTER_MASK) >= shift + FIRST_POINTER ? 1 : 0;
    }

    if (liveCount > slots.length * 6L / 10 || liveCount < slots.length * 4L / 10) {
      slotCount -= slots.length;
      slots = new long[Math.max(MIN_SLOT_COUNT, 2 * liveCount)];
      slotCount += slots.length;
      segments[segment] = slots;
    } else {
      Arrays.fill(slots, 0);
    }
    for (int index = 0; index < liveCount; index++) {
      int offset = getHomeOffset(slots, liveSlots[index] & ~POINTER_MASK);
      while (slots[offset] != 0) {
        offset = getNextOffset(slots, offset);
      }
      slots[offset] = liveSlots[index];
    }
    baseIndexes[segment] += shift;
    usedSlotCounts[segment] = liveCount;
  }

  /** Returns the offset of the list's slot, or else of a free one. */
  private int findOffset(int segment, long listId) {
    long[] slots = segments[segment];
    long fingerprint = getFingerprint(listId);
    int offset = getHomeOffset(slots, fingerprint);
    while (true) {
      offset = findFingerprint(slots, fingerprint, offset);
      long head = decodeHead(segment, slots[offset]);
      if (head == NONE ? slots[offset] == 0 : getListId.applyAsLong(head) == listId) {
        return offset;
      }
      offset = getNextOffset(slots, offset);
    }
  }

  private long decodeHead(int segment, long slot) {
    long index = baseIndexes[segment] + (slot & POINTER_MASK) - FIRST_POINTER;
    return index >= log.getFirstIndex() ? index : NONE;
  }

  /** Returns the first slot from {@code fromOffset} on that is free or has {@code fingerprint}. */
  private static int findFingerprint(long[] slots, long fingerprint, int fromOffset) {
    int offset = fromOffset;
    while (slots[offset] != 0 && (slots[offset] & ~POINTER_MASK) != fingerprint) {
      offset = getNextOffset(slots, offset);
    }
    return offset;
  }

  private static int getSegment(long listId) {
    return (int) (listId >>> 1) & (SEGMENT_COUNT - 1);
  }

  private static long getFingerprint(long listId) {
    return (listId & ~POINTER_MASK) ^ ((listId & 1) << Integer.SIZE);
  }

  private static int getHomeOffset(long[] slots, long fingerprint) {
    return (int) (((fingerprint >>> Integer.SIZE) * slots.length) >>> Integer.SIZE);
  }

  private static int getNextOffset(long[] slots, int offset) {
    return offset + 1 == slots.length ? 0 : offset + 1;
  }
}
