package io.raceproof.collector.simulation;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/**
 * Simulated time and the only source of randomness. Tasks run in order of time, then of submission.
 */
final class EventQueue {
  static final long SECOND = 1_000_000;
  static final long START_MICROS = 1_800_000_000 * SECOND;

  private record Task(long micros, long sequence, Runnable action) {}

  final SplittableRandom random;
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::micros).thenComparingLong(Task::sequence));
  private long nowMicros = START_MICROS;
  private long taskCount;

  EventQueue(long seed) {
    random = new SplittableRandom(seed);
  }

  long getNowMicros() {
    return nowMicros;
  }

  long getTaskCount() {
    return taskCount;
  }

  void scheduleTask(long delayMicros, Runnable action) {
    tasks.add(new Task(nowMicros + delayMicros, taskCount++, action));
  }

  void runFor(long durationMicros) {
    long endMicros = nowMicros + durationMicros;
    while (!tasks.isEmpty() && tasks.peek().micros <= endMicros) {
      Task task = tasks.remove();
      nowMicros = task.micros;
      task.action.run();
    }
    nowMicros = endMicros;
  }
}
