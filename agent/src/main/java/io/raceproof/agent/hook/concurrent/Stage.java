package io.raceproof.agent.hook.concurrent;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.Joinable;
import io.raceproof.agent.context.Joins;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The work behind one future: the futures that it depends on, its own task, and the future that its
 * function returned. Parts that have not ended are not joined. Thread-safe.
 */
final class Stage implements Joinable {
  /** Bounds the recursion and the memory of a chain of futures that grows without end. */
  private static final int MAX_SIZE = 256;

  private final @Nullable Task task;
  private final List<Joinable> sources = new ArrayList<>(2);
  private final int size;
  private volatile boolean composing;
  private volatile @Nullable Joinable composed;

  Stage(@Nullable Task task, Object... sourceFutures) {
    this.task = task;
    int stageCount = 1;
    for (Object future : sourceFutures) {
      Joinable source = Joins.find(future);
      int sourceSize = source instanceof Stage stage ? stage.size : 0;
      if (source != null && sourceSize < MAX_SIZE) {
        sources.add(source);
        stageCount += sourceSize;
      }
    }
    size = stageCount;
  }

  /** Declares that the future completes only with the future that its function returns. */
  Stage markComposing() {
    composing = true;
    return this;
  }

  Activation enter() {
    Activation activation = Tracer.activateWorker(task);
    sources.forEach(Tracer::join);
    return activation;
  }

  void exit(@Nullable Object result) {
    if (composing && result != null) {
      composed = Joins.find(result);
    }
    Objects.requireNonNull(task).end();
  }

  @Override
  public void joinInto(Task joiner) {
    for (Joinable source : sources) {
      source.joinInto(joiner);
    }
    if (task != null) {
      task.joinInto(joiner);
    }
    Joinable returned = composed;
    if (returned != null) {
      returned.joinInto(joiner);
    }
  }
}
