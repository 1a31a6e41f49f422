package io.raceproof.controller.leader;

import io.raceproof.protocol.finding.FindingState;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts the findings for a status. With many findings, requests share a recent count, because one
 * count each would take longer than their timeout on a busy leader. Thread-safe.
 */
final class FindingCounter {
  private static final int MIN_SHARED_FINDING_COUNT = 1000;

  /** A count is reused for this multiple of its duration, up to {@link #MAX_REUSE_TIME}. */
  private static final int REUSE_FACTOR = 4;

  private static final Duration MAX_REUSE_TIME = Duration.ofSeconds(30);

  interface CountSource {
    Map<FindingState, Integer> countFindings() throws IOException;
  }

  private record Result(Map<FindingState, Integer> counts, Instant expiresAt) {}

  private final InstantSource clock;
  private final CountSource source;
  private final AtomicInteger runningCount = new AtomicInteger();
  private volatile Result last = new Result(Map.of(), Instant.MIN);

  FindingCounter(InstantSource clock, CountSource source) {
    this.clock = clock;
    this.source = source;
  }

  Map<FindingState, Integer> countFindings() throws IOException {
    Result known = last;
    Instant startAt = clock.instant();
    if (known.counts.values().stream().mapToInt(Integer::intValue).sum() >= MIN_SHARED_FINDING_COUNT
        && (startAt.isBefore(known.expiresAt) || runningCount.get() > 0)) {
      return known.counts;
    }
    runningCount.incrementAndGet();
    try {
      Map<FindingState, Integer> counts = source.countFindings();
      Instant endAt = clock.instant();
      Duration reuseTime = Duration.between(startAt, endAt).multipliedBy(REUSE_FACTOR);
      last =
          new Result(
              counts,
              endAt.plus(reuseTime.compareTo(MAX_REUSE_TIME) < 0 ? reuseTime : MAX_REUSE_TIME));
      return counts;
    } finally {
      runningCount.decrementAndGet();
    }
  }
}
