package io.raceproof.benchmarks.overload;

import io.raceproof.benchmarks.traffic.BatchCycle;
import io.raceproof.benchmarks.traffic.BatchSource;
import io.raceproof.protocol.batch.BatchSections;
import io.raceproof.protocol.batch.Seal;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** What one {@link SessionEmitter} records, in intervals of 250 ms. */
interface SessionTraffic {
  /** The content of one batch. */
  record Part(int eventCount, Supplier<BatchSections> sections) {}

  /** {@code seal} follows all {@code parts}. */
  record Interval(List<Part> parts, Seal seal) {}

  /** Returns the source that gives the emitter its origin, and each interval its end. */
  BatchSource getSource();

  /**
   * Returns {@code copyCount} times the traffic of the interval {@code stamp.id().sequence()}, with
   * other keys in each copy. It is called once for each interval, in order.
   */
  Interval createInterval(BatchSource.Stamp stamp, int copyCount);

  static SessionTraffic repeatCycle(BatchCycle cycle) {
    return new SessionTraffic() {
      @Override
      public BatchSource getSource() {
        return cycle;
      }

      @Override
      public Interval createInterval(BatchSource.Stamp stamp, int copyCount) {
        long index = stamp.id().sequence();
        return new Interval(
            IntStream.range(0, copyCount)
                .mapToObj(
                    copyIndex ->
                        new Part(
                            cycle.getEventCount(index),
                            () -> cycle.createSections(index, stamp.startMicros(), copyIndex)))
                .toList(),
            cycle.createSeal(index, stamp.startMicros(), stamp.last()));
      }
    };
  }
}
