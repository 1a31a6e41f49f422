package io.raceproof.benchmarks.clocks;

import org.jspecify.annotations.Nullable;

/** Interval tree clocks, started anew for each request. A call takes half of the caller's id. */
final class IntervalTreeScheme
    implements ClockScheme<IntervalTreeScheme.Task, IntervalTreeScheme.Stamp> {
  record Stamp(IntervalTree id, IntervalTree events) {}

  static final class Task {
    IntervalTree id = IntervalTree.ONE;
    IntervalTree events = IntervalTree.ZERO;
  }

  private final boolean predictsContinuation;

  /** With {@code predictsContinuation}, a task that will do nothing more returns its whole id. */
  IntervalTreeScheme(boolean predictsContinuation) {
    this.predictsContinuation = predictsContinuation;
  }

  @Override
  public Task startTask(int serviceIndex, @Nullable Stamp request) {
    Task task = new Task();
    if (request != null) {
      task.id = request.id;
      task.events = request.events;
    }
    return task;
  }

  @Override
  public Stamp stampAccess(Task task) {
    task.events = task.events.recordEvent(task.id);
    return new Stamp(IntervalTree.ZERO, task.events);
  }

  @Override
  public Stamp stampRequest(Task task) {
    Stamp stamp = new Stamp(task.id.splitId(1), task.events);
    task.id = task.id.splitId(0);
    return stamp;
  }

  @Override
  public Stamp stampResponse(Task task, boolean continuing) {
    return predictsContinuation && !continuing
        ? new Stamp(task.id, task.events)
        : stampRequest(task);
  }

  @Override
  public void joinResponse(Task task, Stamp request, Stamp response) {
    task.id = task.id.mergeMaximum(response.id);
    task.events = task.events.mergeMaximum(response.events);
  }

  @Override
  public boolean precedes(Stamp earlier, Stamp later) {
    return earlier.events.mergeMaximum(later.events).equals(later.events);
  }

  @Override
  public int measureBytes(Stamp stamp) {
    return (stamp.id.measureIdBits() + stamp.events.measureEventBits() + 7) / 8;
  }
}
