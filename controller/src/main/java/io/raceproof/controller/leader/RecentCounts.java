package io.raceproof.controller.leader;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;

/**
 * Sums by hashed key over the last one to two periods. A period also ends at {@link #MAX_KEY_COUNT}
 * keys, which bounds the memory. Not thread-safe.
 */
final class RecentCounts {
  /** Exceeds the deadline for a report, so that no code gets its first turn twice before that. */
  static final Duration PERIOD = Duration.ofMinutes(10);

  private static final int MAX_KEY_COUNT = 1 << 19;

  private Map<Long, Long> current = new HashMap<>();
  private Map<Long, Long> previous = new HashMap<>();
  private Instant periodEndAt = Instant.MIN;

  void addCount(long key, long count) {
    current.merge(key, count, Long::sum);
  }

  long getCount(long key) {
    return Math.max(0, current.getOrDefault(key, 0L) + previous.getOrDefault(key, 0L));
  }

  void expireCounts(Instant now) {
    if (!now.isBefore(periodEndAt) || current.size() >= MAX_KEY_COUNT) {
      previous = current;
      current = new HashMap<>();
      periodEndAt = now.plus(PERIOD);
    }
  }
}
