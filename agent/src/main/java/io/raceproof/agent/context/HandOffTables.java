package io.raceproof.agent.context;

import io.raceproof.agent.util.WeakIdentityMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The {@link HandOffs} of each queue or subscription, of which a service may have any number. A
 * table with tasks counts against the memory budget, and empty ones are removed periodically.
 * Thread-safe.
 */
public final class HandOffTables {
  private static final long TABLE_BYTES = 512;
  private static final int CREATIONS_PER_SWEEP = 1024;

  private final WeakIdentityMap<Object, HandOffs> tablesByQueue = new WeakIdentityMap<>();
  private final AtomicInteger createdCount = new AtomicInteger();

  /** Returns null only if no element of {@code queue} has a task. */
  public @Nullable HandOffs findTable(Object queue) {
    return tablesByQueue.get(queue);
  }

  /** Returns the table of {@code queue}. Pauses the recording if a new one exceeds the budget. */
  public HandOffs addTask(Object queue, Object element, Task task) {
    while (true) {
      HandOffs table = tablesByQueue.computeIfAbsent(queue, unused -> createTable());
      synchronized (table) {
        if (table != findTable(queue)) {
          continue;
        }
        boolean wasEmpty = table.isEmpty();
        table.add(element, task);
        // Without tasks, only an eviction makes a table non-empty.
        if (!wasEmpty || table.hasTasks() || table.isEmpty()) {
          return table;
        }
        tablesByQueue.remove(queue);
      }
      AgentRuntime.getBackend().pauseRecording();
      return table;
    }
  }

  /** Discards the tasks of a {@code queue} that will deliver no more elements. */
  public void discardTasks(Object queue) {
    HandOffs table = tablesByQueue.remove(queue);
    if (table != null) {
      table.cancelAll();
    }
  }

  private HandOffs createTable() {
    if (createdCount.incrementAndGet() % CREATIONS_PER_SWEEP == 0) {
      tablesByQueue.forEach(this::removeIfEmpty);
    }
    return new HandOffs(TABLE_BYTES);
  }

  private void removeIfEmpty(Object queue, HandOffs table) {
    synchronized (table) {
      if (table.isEmpty() && table == findTable(queue)) {
        tablesByQueue.remove(queue);
      }
    }
  }
}
