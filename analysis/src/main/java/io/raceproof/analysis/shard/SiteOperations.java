package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.event.AccessType;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Interns a shard's operations and gives each a dense id, so that a stored access holds no
 * reference. An id is reused once no access and no slot of the hash table has it. Not thread-safe.
 */
final class SiteOperations {
  private static final int MAX_SLOT_COUNT = 1 << 18;

  /** The size of a {@link SiteOperation} and its site. Where ids are words, each key has one. */
  private static final int OPERATION_BYTES = 192;

  private final SiteProfiles profiles;
  private final Deque<Integer> freeIds = new ArrayDeque<>();

  /** Open addressing. A table that is a quarter full is replaced by an empty one. */
  private @Nullable SiteOperation[] slots = new SiteOperation[1024];

  private int usedSlotCount;
  private @Nullable SiteOperation[] operationsById = new SiteOperation[64];
  private int[] accessCounts = new int[operationsById.length];
  private int idCount;
  private int referencedCount;

  SiteOperations(SiteProfiles profiles) {
    this.profiles = profiles;
  }

  /** Returns the shared operation, with one more reference for the caller's access. */
  SiteOperation acquireOperation(AccessSite site, AccessType type) {
    long hash = SiteOperation.computeHash(site, type);
    int slot = (int) hash;
    for (SiteOperation known; (known = slots[slot & (slots.length - 1)]) != null; slot++) {
      if (known.hash == hash) {
        retainOperation(known.id);
        return known;
      }
    }
    return addOperation(site, type, slot & (slots.length - 1));
  }

  SiteOperation getOperation(int id) {
    return Objects.requireNonNull(operationsById[id]);
  }

  void retainOperation(int id) {
    if (accessCounts[id]++ == 0) {
      referencedCount++;
    }
  }

  void releaseOperation(int id) {
    if (--accessCounts[id] == 0) {
      referencedCount--;
      freeIfUnused(getOperation(id));
    }
  }

  /** Returns the size of the operations that evicting accesses can free. */
  long getBytes() {
    return (long) referencedCount * OPERATION_BYTES;
  }

  private SiteOperation addOperation(AccessSite site, AccessType type, int slot) {
    int id = freeIds.isEmpty() ? idCount++ : freeIds.removeLast();
    if (id == operationsById.length) {
      operationsById = Arrays.copyOf(operationsById, 2 * id);
      accessCounts = Arrays.copyOf(accessCounts, 2 * id);
    }
    SiteOperation operation = new SiteOperation(id, site, type, profiles.registerSite(site));
    operationsById[id] = operation;
    retainOperation(id);
    slots[slot] = operation;
    if (++usedSlotCount > slots.length / 4) {
      replaceTable();
    }
    return operation;
  }

  private void replaceTable() {
    for (SiteOperation operation : slots) {
      if (operation != null) {
        operation.interned = false;
        freeIfUnused(operation);
      }
    }
    slots = new SiteOperation[Math.min(2 * slots.length, MAX_SLOT_COUNT)];
    usedSlotCount = 0;
  }

  private void freeIfUnused(SiteOperation operation) {
    if (!operation.interned && accessCounts[operation.id] == 0) {
      operationsById[operation.id] = null;
      freeIds.addLast(operation.id);
    }
  }
}
