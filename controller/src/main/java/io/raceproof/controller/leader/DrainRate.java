package io.raceproof.controller.leader;

import java.time.Duration;
import java.time.Instant;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The verdicts of the last minute, which predict how many jobs the sandboxes will take. A new
 * leader starts at zero. Callers hold the state's lock.
 */
final class DrainRate {
  private static final Duration PERIOD = Duration.ofMinutes(1);

  private final NavigableMap<Long, Integer> verdictCountsBySecond = new TreeMap<>();
  private long verdictCount;

  void recordVerdict(Instant now) {
    expireVerdicts(now);
    verdictCountsBySecond.merge(now.getEpochSecond(), 1, Integer::sum);
    verdictCount++;
  }

  /** Returns the number of jobs that end within {@code duration} at the current rate. */
  long predictVerdictCount(Duration duration, Instant now) {
    expireVerdicts(now);
    return verdictCount * duration.toSeconds() / PERIOD.toSeconds();
  }

  private void expireVerdicts(Instant now) {
    var expired = verdictCountsBySecond.headMap(now.minus(PERIOD).getEpochSecond(), true);
    expired.values().forEach(count -> verdictCount -= count);
    expired.clear();
  }
}
