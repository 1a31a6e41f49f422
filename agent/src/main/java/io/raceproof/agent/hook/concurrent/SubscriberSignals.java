package io.raceproof.agent.hook.concurrent;

import io.raceproof.agent.context.HandOffTables;
import io.raceproof.agent.context.HandOffs;
import io.raceproof.agent.context.Joinable;
import io.raceproof.agent.context.Joins;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of the signals that a {@code SubmissionPublisher} has buffered for each subscriber. A
 * signal is an item, an error or the completion. Thread-safe.
 */
final class SubscriberSignals {
  private static final HandOffTables TABLES = new HandOffTables();

  private SubscriberSignals() {}

  /** The task of the latest signal that one trace has sent to one subscriber. */
  private static final class LatestSignal implements Joinable {
    volatile Task task;

    LatestSignal(Task task) {
      this.task = task;
    }

    @Override
    public void joinInto(Task joiner) {
      task.joinInto(joiner);
    }
  }

  /** Returns null only if no signal of {@code subscription} has a task. */
  static @Nullable HandOffs findSignals(Object subscription) {
    return TABLES.findTable(subscription);
  }

  static void forkSignal(Object subscription, Object signal) {
    Task task = Tracer.mayFork() ? Tracer.forkCurrentTask() : null;
    if (task != null) {
      TABLES.addTask(subscription, signal, task);
    }
  }

  /** Orders the current {@code task} after its trace's previous signal, as the publisher does. */
  static void joinPreviousSignal(Object subscription, Task task) {
    for (Joinable work : Joins.findWork(task, subscription)) {
      work.joinInto(task);
      if (work instanceof LatestSignal latest) {
        latest.task = task;
        return;
      }
    }
    Joins.attach(subscription, new LatestSignal(task));
  }

  /** Discards the tasks of the signals that a closed {@code subscription} will never deliver. */
  static void discardSignals(Object subscription) {
    TABLES.discardTasks(subscription);
  }
}
