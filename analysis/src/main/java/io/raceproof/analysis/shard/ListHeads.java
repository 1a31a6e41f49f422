package io.raceproof.analysis.shard;

/**
 * Maps the hash that identifies a list to the index of its newest {@link AccessLog} entry, by open
 * addressing. Only a rehash frees the slots of lists that were removed or have left the log. Each
 * segment rehashes alone, which bounds the pause. Ids that differ only in bit 0 probe the same
 * cache line. Not thread-safe.
 */
final class ListHeads {
  private static final int SEGMENT_BITS = 9;
  private static final int MIN_SLOT_COUNT = 4;

  /** The second word of a removed list's slot. */
  private static final long TOMBSTONE = -1;

  private final AccessLog log;

  /** A slot is two words: the list id, then the entry index plus 1, or 0 if the slot is free. */
  private final long[][] segments = new long[1 << SEGMENT_BITS][2 * MIN_SLOT_COUNT];

  private final int[] usedSlotCounts = new int[1 << SEGMENT_BITS];

  /** Keeps the compiler from removing the loads of {@link #prefetchSlots}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSum;

  private long wordCount = (2L * MIN_SLOT_COUNT) << SEGMENT_BITS;

  ListHeads(AccessLog log) {
    this.log = log;
  }

  long getBytes() {
    return wordCount * Long.BYTES;
  }

  long getHead(long listId) {
    long[] slots = segments[getSegmentIndex(listId)];
    return decodeHead(slots[findOffset(slots, listId) + 1]);
  }

  /**
   * Loads the slots of {@code listIds} in a loop without dependencies, so that their cache misses
   * overlap.
   */
  void prefetchSlots(long[] listIds, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      long[] slots = segments[getSegmentIndex(listIds[index])];
      int offset = getHomeOffset(slots, listIds[index]);
      // A probe often continues into the next cache line.
      sum += slots[offset] + slots[Math.min(offset + 8, slots.length - 1)];
    }
    prefetchedSum += sum;
  }

  /** Sets the head of a list and returns the previous head. */
  long replaceHead(long listId, long index) {
    int segmentIndex = getSegmentIndex(listId);
    long[] slots = segments[segmentIndex];
    int offset = findOffset(slots, listId);
    long previous = slots[offset + 1];
    slots[offset] = listId;
    slots[offset + 1] = index + 1;
    if (previous == 0 && ++usedSlotCounts[segmentIndex] > slots.length / 8 * 3) {
      rehashSegment(segmentIndex);
    }
    return decodeHead(previous);
  }

  void removeList(long listId) {
    long[] slots = segments[getSegmentIndex(listId)];
    int offset = findOffset(slots, listId);
    if (slots[offset + 1] != 0) {
      slots[offset + 1] = TOMBSTONE;
    }
  }

  private void rehashSegment(int segmentIndex) {
    long[] oldSlots = segments[segmentIndex];
    int liveCount = 0;
    for (int offset = 0; offset < oldSlots.length; offset += 2) {
      liveCount += decodeHead(oldSlots[offset + 1]) == AccessLog.NONE ? 0 : 1;
    }
    long[] slots = new long[2 * Math.max(MIN_SLOT_COUNT, liveCount * 5 / 2)];
    for (int offset = 0; offset < oldSlots.length; offset += 2) {
      if (decodeHead(oldSlots[offset + 1]) != AccessLog.NONE) {
        int target = findOffset(slots, oldSlots[offset]);
        slots[target] = oldSlots[offset];
        slots[target + 1] = oldSlots[offset + 1];
      }
    }
    segments[segmentIndex] = slots;
    wordCount += slots.length - oldSlots.length;
    usedSlotCounts[segmentIndex] = liveCount;
  }

  private long decodeHead(long word) {
    return word > log.getFirstIndex() ? word - 1 : AccessLog.NONE;
  }

  private static int getSegmentIndex(long listId) {
    return (int) (listId >>> 1) & ((1 << SEGMENT_BITS) - 1);
  }

  private static int getHomeOffset(long[] slots, long listId) {
    return 2 * (int) (((listId >>> 32) * (slots.length / 2)) >>> 32);
  }

  private static int findOffset(long[] slots, long listId) {
    int offset = getHomeOffset(slots, listId);
    while (slots[offset + 1] != 0 && slots[offset] != listId) {
      offset = offset + 2 == slots.length ? 0 : offset + 2;
    }
    return offset;
  }
}
