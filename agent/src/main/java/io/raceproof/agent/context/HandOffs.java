package io.raceproof.agent.context;

import io.raceproof.agent.memory.AttachmentTable;
import org.jspecify.annotations.Nullable;

/**
 * The tasks forked for objects that wait for a worker. An object queued several times gets its
 * tasks in order. Thread-safe.
 */
public final class HandOffs {
  /** The tasks of threads that were started and have not run yet. */
  public static final HandOffs THREADS = new HandOffs();

  private final AttachmentTable<Task> tasks;
  private volatile boolean latestCancelled;
  private long takerThreadId;

  public HandOffs() {
    this(0);
  }

  /** {@code tableBytes} count against the budget while a task waits. */
  HandOffs(long tableBytes) {
    tasks = new AttachmentTable<>(Task::discard, tableBytes);
  }

  public void add(Object element, Task task) {
    latestCancelled = false;
    tasks.addValue(element, task, 0);
  }

  /** Returns true only if {@link #take} would have no effect for any object. */
  public boolean isEmpty() {
    return tasks.isEmpty() && !tasks.hasEvicted();
  }

  public boolean hasTask(Object element) {
    return tasks.countValues(element) > 0;
  }

  /** Whether the latest {@link #take} was another thread's. */
  public boolean hasOtherTaker() {
    long threadId = takerThreadId;
    return threadId != 0 && threadId != Thread.currentThread().getId();
  }

  boolean hasTasks() {
    return !tasks.isEmpty();
  }

  /** Whether {@link #cancel} was called after the latest {@link #add}. */
  public boolean isLatestCancelled() {
    return latestCancelled;
  }

  /** Pauses the recording if the task of {@code element} may have been evicted. */
  public @Nullable Task take(Object element) {
    Task task = tasks.removeOldestValue(element);
    takerThreadId = Thread.currentThread().getId();
    if (task == null && tasks.claimEviction()) {
      AgentRuntime.getBackend().pauseRecording();
    }
    return task;
  }

  /** Discards every task. The table must not be used afterwards. */
  public void cancelAll() {
    tasks.evictAll();
  }

  /** Undoes the latest {@link #add}, because no worker will take {@code element}. */
  public void cancel(Object element) {
    latestCancelled = true;
    Task task = tasks.removeNewestValue(element);
    if (task != null) {
      task.discard();
    }
  }
}
