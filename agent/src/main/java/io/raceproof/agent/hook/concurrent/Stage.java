package io.raceproof.agent.hook.concurrent;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Joinable;
import io.raceproof.agent.context.Joins;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The work behind one future: the futures that it depends on, its own task, and the future that its
 * function returned. Parts that have not ended are not joined. A task that has run follows its
 * sources, so they are dropped, and a join costs the same anywhere in a chain. Thread-safe.
 */
final class Stage implements Joinable {
  private static final String LIBRARY = "jdk-concurrent";

  /** Bounds the work that one join repeats from earlier joins. */
  private static final int MAX_REVISIT_COUNT = 1024;

  /** Bounds a chain of stages that have no task, and so no share of the memory budget. */
  private static final int MAX_TASKLESS_DEPTH = 64;

  private final @Nullable Task task;
  private final int tasklessDepth;
  private volatile List<Joinable> sources;
  private volatile List<Joinable> composed = List.of();
  private volatile boolean composing;
  private volatile boolean visited;

  private Stage(@Nullable Task task, List<Joinable> sources, int tasklessDepth) {
    this.task = task;
    this.sources = sources;
    this.tasklessDepth = tasklessDepth;
  }

  Stage(Task task, Object... sourceFutures) {
    this(task, findSources(task, sourceFutures), 0);
    if (sourceFutures.length > 0) {
      task.markConditional();
    }
  }

  /** Returns the work behind a future that {@code declaring} has made of all {@code futures}. */
  static Stage combineFutures(Task declaring, Object... futures) {
    List<Joinable> sources = new ArrayList<>(findSources(declaring, futures));
    sources.replaceAll(
        source -> getTasklessDepth(source) < MAX_TASKLESS_DEPTH ? source : Joinable.UNKNOWN);
    int depth = 0;
    for (Joinable source : sources) {
      depth = Math.max(depth, getTasklessDepth(source));
    }
    return new Stage(null, sources, depth + 1);
  }

  @Nullable Task getTask() {
    return task;
  }

  /** Declares that the future completes only with the future that its function returns. */
  Stage markComposing() {
    composing = true;
    return this;
  }

  Activation enter() {
    Activation activation = Tracer.activateWorker(task);
    try {
      for (Joinable source : sources) {
        Tracer.join(source);
      }
    } catch (RuntimeException | Error failure) {
      AgentRuntime.getBackend().reportFailure(LIBRARY, failure);
    }
    return activation;
  }

  void exit(@Nullable Object result) {
    try {
      Task ending = Objects.requireNonNull(task);
      if (composing && result != null) {
        composed = Joins.findWork(ending, result);
      }
      ending.end();
      sources = List.of();
    } catch (RuntimeException | Error failure) {
      AgentRuntime.getBackend().reportFailure(LIBRARY, failure);
    }
  }

  /** Joins the parts in the order in which they ran, which keeps labels exact. */
  @Override
  public void joinInto(Task joiner) {
    Deque<Joinable> pending = new ArrayDeque<>(4);
    pending.push(this);
    int revisitCount = 0;
    while (!pending.isEmpty()) {
      Joinable work = pending.pop();
      if (work instanceof Stage stage) {
        revisitCount += stage.visited ? 1 + stage.sources.size() : 0;
        if (stage.visited && revisitCount > MAX_REVISIT_COUNT) {
          Joinable.UNKNOWN.joinInto(joiner);
        } else {
          stage.pushParts(pending);
        }
      } else {
        work.joinInto(joiner);
      }
    }
  }

  private void pushParts(Deque<Joinable> pending) {
    visited = true;
    pushReversed(composed, pending);
    if (task != null) {
      pending.push(task);
    }
    pushReversed(sources, pending);
  }

  private static void pushReversed(List<Joinable> parts, Deque<Joinable> pending) {
    for (int index = parts.size() - 1; index >= 0; index--) {
      pending.push(parts.get(index));
    }
  }

  private static int getTasklessDepth(Joinable work) {
    return work instanceof Stage stage ? stage.tasklessDepth : 0;
  }

  private static List<Joinable> findSources(Task declaring, Object[] futures) {
    if (futures.length <= 1) {
      return futures.length == 0 ? List.of() : Joins.findWork(declaring, futures[0]);
    }
    return Stream.of(futures)
        .flatMap(future -> Joins.findWork(declaring, future).stream())
        .toList();
  }
}
