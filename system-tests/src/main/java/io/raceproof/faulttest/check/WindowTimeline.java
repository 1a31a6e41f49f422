package io.raceproof.faulttest.check;

import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.protocol.cluster.CollectorStatus;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** What the status samples showed of each second's windows. Immutable. */
public final class WindowTimeline {
  private final int partitionCount;
  private final Map<Long, List<CollectorStatus.WindowSecond>> samplesBySecond;

  public WindowTimeline(List<History.StatusSample> samples) {
    partitionCount =
        samples.stream().mapToInt(History.StatusSample::partitionCount).max().orElse(0);
    samplesBySecond =
        samples.stream()
            .flatMap(sample -> sample.windows().stream())
            .collect(Collectors.groupingBy(CollectorStatus.WindowSecond::epochSecond));
  }

  /**
   * Returns the share of the windows between {@code startMicros} and {@code endMicros} that were
   * complete. A window that was never decided, or was ever shown as incomplete, was not.
   */
  public double computeCompleteShare(long startMicros, long endMicros) {
    return LongStream.rangeClosed(startMicros / Micros.SECOND + 1, endMicros / Micros.SECOND - 1)
            .map(this::countComplete)
            .average()
            .orElse(0)
        / Math.max(1, partitionCount);
  }

  /** Whether some sample showed the second as complete in all partitions. */
  boolean wasEverComplete(long epochSecond) {
    return listSamples(epochSecond).stream()
        .anyMatch(second -> second.incomplete() == 0 && second.complete() >= partitionCount);
  }

  private long countComplete(long epochSecond) {
    int completeCount = 0;
    int incompleteCount = 0;
    for (CollectorStatus.WindowSecond second : listSamples(epochSecond)) {
      completeCount = Math.max(completeCount, second.complete());
      incompleteCount = Math.max(incompleteCount, second.incomplete());
    }
    return Math.min(completeCount, partitionCount - incompleteCount);
  }

  private List<CollectorStatus.WindowSecond> listSamples(long epochSecond) {
    return samplesBySecond.getOrDefault(epochSecond, List.of());
  }
}
