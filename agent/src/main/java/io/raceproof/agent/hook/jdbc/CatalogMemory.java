package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.memory.MemoryAccount;
import io.raceproof.redaction.sql.SchemaNames;
import io.raceproof.stores.sql.model.SchemaConstraints;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Charges the monitors and their catalogs to the memory budget. Equal values, as the schemas of
 * tenants have, are kept and charged once. Thread-safe.
 */
final class CatalogMemory {
  private static final long MAX_BYTES = 5 << 20;
  private static final long MONITOR_BYTES = 1024;
  private static final long OBJECT_BYTES = 40;

  private final MemoryAccount account = new MemoryAccount();
  private final Map<Object, SharedValue> values = new HashMap<>();
  private long totalBytes;

  /** A catalog does not fit into the memory budget. */
  static final class MemoryExhaustedException extends SQLException {
    private static final long serialVersionUID = 1;
  }

  private static final class SharedValue {
    final Object value;
    final long sizeBytes;
    int referenceCount;

    SharedValue(Object value, long sizeBytes) {
      this.value = value;
      this.sizeBytes = sizeBytes;
    }
  }

  /** Monitors leave half of {@link #MAX_BYTES} to their catalogs. */
  synchronized boolean tryReserveMonitor(int monitorCount) {
    return monitorCount * MONITOR_BYTES < MAX_BYTES / 2 && tryReserveBytes(MONITOR_BYTES, 0);
  }

  synchronized void releaseMonitor() {
    releaseBytes(MONITOR_BYTES);
  }

  /**
   * Releases {@code previous}, and returns the kept copy of {@code current}, which the caller must
   * release. If this throws, the caller still holds {@code previous}.
   */
  @SuppressWarnings("unchecked")
  synchronized <T extends Record> T replaceValue(T previous, T current)
      throws MemoryExhaustedException {
    if (current.equals(previous)) {
      return previous;
    }
    SharedValue shared = values.get(current);
    if (shared == null) {
      SharedValue replaced = values.get(previous);
      long freedBytes = replaced != null && replaced.referenceCount == 1 ? replaced.sizeBytes : 0;
      shared = new SharedValue(current, estimateBytes(current));
      if (!tryReserveBytes(shared.sizeBytes, freedBytes)) {
        throw new MemoryExhaustedException();
      }
      values.put(current, shared);
    }
    releaseValue(previous);
    shared.referenceCount++;
    return (T) shared.value;
  }

  /** Ignores a {@code value} that {@link #replaceValue} has not returned. */
  @SuppressWarnings("ReferenceEquality")
  synchronized void releaseValue(Record value) {
    SharedValue shared = values.get(value);
    if (shared != null && shared.value == value && --shared.referenceCount == 0) {
      values.remove(value);
      releaseBytes(shared.sizeBytes);
    }
  }

  private boolean tryReserveBytes(long bytes, long freedBytes) {
    boolean reserved =
        totalBytes + bytes - freedBytes <= MAX_BYTES && account.tryReserveBytes(bytes);
    totalBytes += reserved ? bytes : 0;
    return reserved;
  }

  private void releaseBytes(long bytes) {
    totalBytes -= bytes;
    account.releaseBytes(bytes);
  }

  private static long estimateBytes(Object value) {
    if (value instanceof String text) {
      return OBJECT_BYTES + text.length();
    } else if (value instanceof Collection<?> elements) {
      return OBJECT_BYTES + elements.stream().mapToLong(CatalogMemory::estimateBytes).sum();
    } else if (value instanceof Map<?, ?> map) {
      return OBJECT_BYTES * map.size() + estimateBytes(map.keySet()) + estimateBytes(map.values());
    } else if (value instanceof SchemaConstraints constraints) {
      return estimateBytes(constraints.byTable());
    } else if (value instanceof SchemaNames names) {
      return estimateBytes(names.columnsByTable())
          + (names.parametersByRoutine() == null ? 0 : estimateBytes(names.parametersByRoutine()));
    } else if (value instanceof TableLinks links) {
      return estimateBytes(links.parentsByPartition())
          + estimateBytes(links.tablesByView())
          + estimateBytes(links.cascadingTables());
    }
    return 0;
  }
}
