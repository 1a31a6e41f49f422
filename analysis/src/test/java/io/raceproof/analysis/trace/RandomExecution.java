package io.raceproof.analysis.trace;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.clock.TaskClock;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A random fork-join execution, stamped with labels and with a vector clock per task. */
final class RandomExecution {
  /** {@code vector} maps each task to the count of its steps in this step's past. */
  record Step(int taskId, Label label, Map<Integer, Integer> vector) {
    boolean happensBefore(Step later) {
      return !equals(later) && vector.get(taskId) <= later.vector.getOrDefault(taskId, 0);
    }
  }

  /**
   * A response, a latch count-down or the end of a task. Nobody joins it after a timeout or a
   * one-way call.
   */
  private record Signal(Task parent, StepPath branch, Label label, Map<Integer, Integer> vector) {}

  private record Task(int id, Task parent, TaskClock clock, Map<Integer, Integer> vector) {}

  final List<Step> steps = new ArrayList<>();
  final List<TraceOrder.Join> joins = new ArrayList<>();
  private final List<Task> runningTasks = new ArrayList<>();
  private final List<Signal> signals = new ArrayList<>();
  private final Set<Integer> respondedTaskIds = new HashSet<>();
  private final SplittableRandom random;
  private final boolean structured;
  private int taskCount;

  /** In a {@code structured} execution a task joins only the responses of its own children. */
  RandomExecution(long seed, boolean structured, int initialForkCount) {
    this.random = new SplittableRandom(seed);
    this.structured = structured;
    Task root = startTask(null, TaskClock.startRoot(), Map.of());
    IntStream.range(0, initialForkCount).forEach(index -> forkTask(root));
    for (int count = 0; count < 150; count++) {
      runAction(
          random.nextInt(3) == 0 ? root : runningTasks.get(random.nextInt(runningTasks.size())));
    }
  }

  private void runAction(Task task) {
    switch (random.nextInt(10)) {
      case 0, 1 -> forkTask(task);
      case 2, 3, 4 -> sendSignal(task);
      case 5, 6, 7 -> joinSignal(task);
      default -> recordStep(task, task.clock.nextLabel());
    }
  }

  private Task startTask(Task parent, TaskClock clock, Map<Integer, Integer> vector) {
    Task task = new Task(taskCount++, parent, clock, new HashMap<>(vector));
    runningTasks.add(task);
    recordStep(task, clock.nextLabel());
    return task;
  }

  private void forkTask(Task parent) {
    Label fork = parent.clock.forkBranch();
    recordStep(parent, fork);
    startTask(parent, TaskClock.startBranch(fork), parent.vector);
  }

  private void sendSignal(Task task) {
    if (task.parent == null || (structured && !respondedTaskIds.add(task.id))) {
      return;
    }
    StepPath branch = task.clock.getBranch();
    int kind = random.nextInt(structured ? 2 : 3);
    Label label =
        switch (kind) {
          case 0 -> task.clock.nextLabel();
          case 1 -> task.clock.detachLabel();
          default -> task.clock.releaseLabel();
        };
    runningTasks.removeIf(running -> kind == 0 && running.id == task.id);
    signals.add(new Signal(task.parent, branch, label, Map.copyOf(task.vector)));
  }

  private void joinSignal(Task task) {
    List<Signal> candidates =
        signals.stream().filter(signal -> !structured || signal.parent.id == task.id).toList();
    if (candidates.isEmpty()) {
      return;
    }
    Signal signal = candidates.get(random.nextInt(candidates.size()));
    signal.vector.forEach((id, count) -> task.vector.merge(id, count, Math::max));
    boolean exact = task.clock.joinBranch(signal.branch, signal.label);
    Label next = task.clock.nextLabel();
    if (!exact) {
      joins.add(new TraceOrder.Join(signal.label, next));
    }
    recordStep(task, next);
  }

  private void recordStep(Task task, Label label) {
    ByteWriter writer = new ByteWriter(16);
    label.writeTo(writer);
    task.vector.merge(task.id, 1, Integer::sum);
    steps.add(
        new Step(
            task.id, Label.readFrom(new ByteReader(writer.toBytes())), Map.copyOf(task.vector)));
  }
}
