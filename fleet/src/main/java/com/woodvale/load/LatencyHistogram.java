package com.woodvale.load;

import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;

/** Counts latencies, rounded up to whole milliseconds with four significant bits. Thread-safe. */
final class LatencyHistogram {
  private static final int SIGNIFICANT_BIT_COUNT = 4;

  private SortedMap<Long, Long> countsByMillis = new TreeMap<>();

  synchronized void addLatency(Duration latency) {
    long millis = latency.plusMillis(1).minusNanos(1).toMillis();
    long width = Math.max(1, Long.highestOneBit(millis) >> (SIGNIFICANT_BIT_COUNT - 1));
    countsByMillis.merge((millis + width - 1) / width * width, 1L, Long::sum);
  }

  /** Returns the counts since the previous call. */
  synchronized SortedMap<Long, Long> takeCounts() {
    SortedMap<Long, Long> counts = countsByMillis;
    countsByMillis = new TreeMap<>();
    return counts;
  }
}
