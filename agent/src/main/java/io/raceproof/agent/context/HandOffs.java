package io.raceproof.agent.context;

import io.raceproof.agent.util.WeakIdentityMap;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The tasks forked for objects that wait in a queue. An object queued several times gets its tasks
 * in order. Thread-safe.
 */
public final class HandOffs {
  private static final int MAX_TASKS_PER_OBJECT = 4096;

  private final WeakIdentityMap<Object, Deque<Task>> tasks = new WeakIdentityMap<>();

  public void add(Object element, Task task) {
    Deque<Task> waiting = tasks.computeIfAbsent(element, key -> new ArrayDeque<>(1));
    synchronized (waiting) {
      if (waiting.size() == MAX_TASKS_PER_OBJECT) {
        waiting.remove();
      }
      waiting.add(task);
    }
  }

  /** Returns true only if no object has a task. */
  public boolean isEmpty() {
    return tasks.isEmpty();
  }

  public @Nullable Task take(Object element) {
    Deque<Task> waiting = tasks.get(element);
    if (waiting == null) {
      return null;
    }
    synchronized (waiting) {
      return waiting.poll();
    }
  }

  /** Undoes the latest {@link #add}, because the queue refused {@code element}. */
  public void cancel(Object element) {
    Deque<Task> waiting = tasks.get(element);
    if (waiting != null) {
      synchronized (waiting) {
        waiting.pollLast();
      }
    }
  }
}
