package io.raceproof.agent.context;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The actions that wait for a task's end. Cancelled ones are dropped in amortized constant time.
 * Not thread-safe.
 */
final class DeferredActions {
  private static final int MIN_PRUNE_SIZE = 8;

  private final List<Action> actions = new ArrayList<>(2);
  private int pruneSize = MIN_PRUNE_SIZE;

  /** Thread-safe. */
  static final class Action {
    private volatile @Nullable Runnable body;

    Action(Runnable body) {
      this.body = body;
    }

    void cancel() {
      body = null;
    }

    void run() {
      Runnable pending = body;
      if (pending != null) {
        pending.run();
      }
    }
  }

  void addAction(Action action) {
    if (actions.size() >= pruneSize) {
      actions.removeIf(added -> added.body == null);
      pruneSize = MIN_PRUNE_SIZE + 2 * actions.size();
    }
    actions.add(action);
  }

  List<Action> getActions() {
    return actions;
  }
}
