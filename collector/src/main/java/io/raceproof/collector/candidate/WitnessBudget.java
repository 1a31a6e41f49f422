package io.raceproof.collector.candidate;

import io.raceproof.protocol.witness.Backlogs;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Bounds the classes and witnesses that wait on one collector. See journal/hot-row.md. */
final class WitnessBudget {
  /** Every judgement reads all classes, so a larger heap allows no more. */
  static final int MAX_CLASS_COUNT = 32_768;

  private static final int MIN_CLASS_COUNT = 1024;

  /** Each class can keep this many: its oldest, its deferred and its newest ones. */
  static final int MIN_CLASS_WITNESS_COUNT = 4;

  private static final int WITNESS_BYTES = 600;

  /** The witnesses may take this fraction of the heap. */
  private static final int HEAP_DIVISOR = 8;

  private static final Comparator<RankedQueue> LEAST_VALUABLE_FIRST =
      Comparator.comparingInt(RankedQueue::backlogRank)
          .thenComparing(ranked -> ranked.witness.sampleGroups() != null)
          .thenComparing(ranked -> ranked.witness.anomaly())
          .reversed();

  private record RankedQueue(WitnessQueue queue, Witness witness, int backlogRank) {}

  private final long maxWitnessCount;
  private final int maxClassCount;

  WitnessBudget(long memoryBytes) {
    maxWitnessCount =
        Math.max(
            MIN_CLASS_COUNT * MIN_CLASS_WITNESS_COUNT, memoryBytes / HEAP_DIVISOR / WITNESS_BYTES);
    maxClassCount = (int) Math.min(MAX_CLASS_COUNT, maxWitnessCount / MIN_CLASS_WITNESS_COUNT);
  }

  /** Shortens the queues to an equal share, if together they have too many witnesses. */
  void trimQueues(Collection<WitnessQueue> queues) {
    if (queues.stream().mapToLong(WitnessQueue::getWitnessCount).sum() > maxWitnessCount) {
      int shareCount = (int) Math.max(MIN_CLASS_WITNESS_COUNT, maxWitnessCount / queues.size());
      queues.forEach(queue -> queue.trimWitnesses(shareCount));
    }
  }

  /**
   * Returns the least valuable queues past the limit on classes: the decided ones, and then those
   * of the sites that cause the largest backlog, so that rarely run code keeps its classes.
   */
  List<WitnessQueue> selectExcessQueues(Collection<WitnessQueue> queues) {
    if (queues.size() <= maxClassCount) {
      return List.of();
    }
    List<WitnessQueue> undecided =
        queues.stream().filter(queue -> queue.isUndecided() && !queue.isEmpty()).toList();
    int excessCount = queues.size() - maxClassCount;
    List<WitnessQueue> excess =
        new ArrayList<>(
            queues.stream()
                .filter(queue -> !queue.isUndecided() || queue.isEmpty())
                .limit(excessCount)
                .toList());
    if (excess.size() < excessCount) {
      Backlogs backlogs =
          new Backlogs(undecided.stream().map(WitnessQueue::getNewestWitness).toList());
      undecided.stream()
          .map(
              queue ->
                  new RankedQueue(
                      queue, queue.getNewestWitness(), backlogs.getRank(queue.getNewestWitness())))
          .sorted(LEAST_VALUABLE_FIRST)
          .limit(excessCount - excess.size())
          .forEach(ranked -> excess.add(ranked.queue));
    }
    return excess;
  }
}
