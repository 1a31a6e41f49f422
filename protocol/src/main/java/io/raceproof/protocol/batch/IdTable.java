package io.raceproof.protocol.batch;

import io.raceproof.protocol.codec.Hashing;
import java.util.Arrays;

/** Numbers 64-bit ids in the order of their first occurrence, without boxing. Not thread-safe. */
final class IdTable {
  private static final int INITIAL_CAPACITY = 64;

  private long[] ids = new long[INITIAL_CAPACITY];

  /** Open addressing, at most half full. A slot holds an index into {@code ids} plus one, or 0. */
  private int[] slots = new int[2 * INITIAL_CAPACITY];

  private int count;

  /** Returns the index of {@code id}, which is the next one if it is new. */
  int addId(long id) {
    if (count == ids.length) {
      growTable();
    }
    int slot = findSlot(slots, id);
    if (slots[slot] == 0) {
      ids[count++] = id;
      slots[slot] = count;
    }
    return slots[slot] - 1;
  }

  int getCount() {
    return count;
  }

  /** Returns the ids by their indexes, and empties the table. */
  long[] drainIds() {
    long[] drained = Arrays.copyOf(ids, count);
    Arrays.fill(slots, 0);
    count = 0;
    return drained;
  }

  private int findSlot(int[] table, long id) {
    int slot = (int) Hashing.mixBits(id) & (table.length - 1);
    while (table[slot] != 0 && ids[table[slot] - 1] != id) {
      slot = (slot + 1) & (table.length - 1);
    }
    return slot;
  }

  private void growTable() {
    int[] grown = new int[4 * count];
    for (int index = 0; index < count; index++) {
      grown[findSlot(grown, ids[index])] = index + 1;
    }
    ids = Arrays.copyOf(ids, 2 * count);
    slots = grown;
  }
}
