package io.raceproof.agent.memory;

import io.raceproof.emitter.MemoryBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A cache of values that can be computed again. All caches share a sixth of the budget, or less if
 * it is nearly full. Past that, the largest is cleared. Thread-safe.
 */
public final class BoundedCache<K, V> {
  private static final long MAX_TOTAL_BYTES = AgentMemory.BUDGET_BYTES / 6;
  private static final long ENTRY_BYTES = 96;

  /** Also the lock of every write. */
  private static final List<BoundedCache<?, ?>> CACHES = new ArrayList<>();

  private static long totalBytes;

  private volatile Map<K, V> entries = new ConcurrentHashMap<>();
  private long sizeBytes;

  /** A cache lives as long as the process. */
  public BoundedCache() {
    synchronized (CACHES) {
      CACHES.add(this);
    }
  }

  public @Nullable V get(K key) {
    return entries.get(key);
  }

  /** Returns {@code value}. {@code contentBytes} estimates what it and {@code key} retain. */
  public V put(K key, V value, long contentBytes) {
    synchronized (CACHES) {
      if (entries.put(key, value) == null) {
        addBytes(ENTRY_BYTES + contentBytes);
      }
      MemoryBudget budget = AgentMemory.getBudget();
      long freeBytes = budget.getCapacityBytes() - budget.getUsedBytes();
      if (totalBytes > Math.max(MAX_TOTAL_BYTES / 4, Math.min(MAX_TOTAL_BYTES, freeBytes))) {
        Collections.max(CACHES, Comparator.comparingLong(cache -> cache.sizeBytes)).clear();
      }
    }
    return value;
  }

  public void clear() {
    synchronized (CACHES) {
      entries = new ConcurrentHashMap<>();
      addBytes(-sizeBytes);
    }
  }

  static void clearAll() {
    synchronized (CACHES) {
      CACHES.forEach(BoundedCache::clear);
    }
  }

  private void addBytes(long bytes) {
    sizeBytes += bytes;
    totalBytes += bytes;
    AgentMemory.getBudget().addBytes(bytes);
  }
}
