package io.raceproof.agent.hook.concurrent;

import io.raceproof.agent.context.HandOffs;
import io.raceproof.agent.context.Joinable;
import io.raceproof.agent.context.Joins;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.util.WeakIdentityMap;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of the signals that a {@code SubmissionPublisher} has buffered for one subscriber. A
 * signal is an item, an error or the completion. Thread-safe.
 */
final class SubscriberSignals {
  private static final WeakIdentityMap<Object, SubscriberSignals> BY_SUBSCRIPTION =
      new WeakIdentityMap<>();

  private final HandOffs tasks = new HandOffs();
  private volatile boolean offerRefused;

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

  /** Returns null if no trace has signalled {@code subscription}. */
  static @Nullable SubscriberSignals findSignals(Object subscription) {
    return BY_SUBSCRIPTION.get(subscription);
  }

  static void forkSignal(Object subscription, Object signal) {
    Task task = Tracer.mayFork() ? Tracer.forkCurrentTask() : null;
    if (task != null) {
      SubscriberSignals signals =
          BY_SUBSCRIPTION.computeIfAbsent(subscription, unused -> new SubscriberSignals());
      signals.offerRefused = false;
      signals.tasks.add(signal, task);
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

  /** Whether the item that the publisher is offering has lost its task to {@link #cancelOffer}. */
  boolean isOfferRefused() {
    return offerRefused;
  }

  void cancelOffer(Object item) {
    offerRefused = true;
    tasks.cancel(item);
  }

  @Nullable Task takeTask(Object signal) {
    return tasks.take(signal);
  }

  /** Discards the tasks of the signals that a closed {@code subscription} will never deliver. */
  static void discardSignals(Object subscription) {
    SubscriberSignals signals = BY_SUBSCRIPTION.remove(subscription);
    if (signals != null) {
      signals.tasks.cancelAll();
    }
  }
}
