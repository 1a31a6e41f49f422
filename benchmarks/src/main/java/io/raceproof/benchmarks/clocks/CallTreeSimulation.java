package io.raceproof.benchmarks.clocks;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Runs requests of 15 to 40 hops under one scheme. Of the callers, 30% call in parallel. Of the
 * calls, 8% time out or are one-way, and 10% work after responding. Equal seeds give equal call
 * trees.
 */
final class CallTreeSimulation<T, S> {
  /**
   * {@code wrongPairs} counts pairs of accesses in one request whose stamps differ from their true
   * order.
   */
  record Measurement(double meanBytes, int maxBytes, long checkedPairs, long wrongPairs) {}

  /** {@code predecessors} holds the indexes of the accesses that happen before. */
  private record Stamped<S>(S stamp, BitSet predecessors) {}

  private static final int CHECKED_PAIRS_PER_REQUEST = 100;

  private final ClockScheme<T, S> scheme;
  private final int serviceCount;
  private final SplittableRandom random;
  private final IntSummaryStatistics messageBytes = new IntSummaryStatistics();
  private final List<Stamped<S>> accesses = new ArrayList<>();

  CallTreeSimulation(ClockScheme<T, S> scheme, int serviceCount, long seed) {
    this.scheme = scheme;
    this.serviceCount = serviceCount;
    this.random = new SplittableRandom(seed);
  }

  Measurement runRequests(int requestCount) {
    long wrongCount = 0;
    for (int count = 0; count < requestCount; count++) {
      accesses.clear();
      runTask(null, new BitSet(), random.nextInt(15, 41));
      for (int pair = 0; pair < CHECKED_PAIRS_PER_REQUEST; pair++) {
        int firstIndex = random.nextInt(accesses.size());
        Stamped<S> second =
            accesses.get((firstIndex + random.nextInt(1, accesses.size())) % accesses.size());
        wrongCount +=
            scheme.precedes(accesses.get(firstIndex).stamp, second.stamp)
                    == second.predecessors.get(firstIndex)
                ? 0
                : 1;
      }
    }
    return new Measurement(
        Math.round(messageBytes.getAverage() * 10) / 10.0,
        messageBytes.getMax(),
        (long) requestCount * CHECKED_PAIRS_PER_REQUEST,
        wrongCount);
  }

  private Stamped<S> runTask(@Nullable S request, BitSet predecessors, int hopCount) {
    T task = scheme.startTask(random.nextInt(serviceCount), request);
    recordAccess(task, predecessors);
    boolean parallel = random.nextInt(100) < 30;
    List<Runnable> joins = new ArrayList<>();
    for (int remaining = hopCount - 1; remaining > 0; ) {
      int calleeHopCount = 1 + random.nextInt((remaining + 1) / 2);
      remaining -= calleeHopCount;
      S call = recordMessage(scheme.stampRequest(task));
      Stamped<S> response = runTask(call, (BitSet) predecessors.clone(), calleeHopCount);
      if (random.nextInt(100) >= 8) {
        joins.add(
            () -> {
              scheme.joinResponse(task, call, response.stamp);
              predecessors.or(response.predecessors);
            });
      }
      if (!parallel || remaining == 0) {
        joins.forEach(Runnable::run);
        joins.clear();
      }
    }
    recordAccess(task, predecessors);
    boolean continuing = random.nextInt(100) < 10;
    Stamped<S> response =
        new Stamped<>(
            recordMessage(scheme.stampResponse(task, continuing)), (BitSet) predecessors.clone());
    if (continuing) {
      recordAccess(task, predecessors);
    }
    return response;
  }

  private void recordAccess(T task, BitSet predecessors) {
    accesses.add(new Stamped<>(scheme.stampAccess(task), (BitSet) predecessors.clone()));
    predecessors.set(accesses.size() - 1);
  }

  private S recordMessage(S stamp) {
    messageBytes.accept(scheme.measureBytes(stamp));
    return stamp;
  }
}
