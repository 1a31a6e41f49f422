package io.raceproof.collector.shuffle;

import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.OccurrenceTally;
import io.raceproof.protocol.witness.Signature;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link OccurrenceTally tallies} of one shard. Not thread-safe. */
final class OccurrenceCounter {
  /** For one interval. Past it, only a signature without a tally in that interval gets one. */
  static final int MAX_TALLY_COUNT = 1 << 13;

  private static final Logger LOGGER = LoggerFactory.getLogger(OccurrenceCounter.class);

  private static final class Interval {
    final Map<OccurrenceTally.Key, Long> totals = new HashMap<>();
    final Set<Signature> signatures = new HashSet<>();
    long omittedCount;
  }

  private final NavigableMap<Long, Interval> intervalsByStart = new TreeMap<>();
  private final Map<OccurrenceTally.Key, OccurrenceTally> changed = new LinkedHashMap<>();

  /** {@code recounted} is whether a former owner of the key may have counted the occurrence. */
  void addOccurrence(Signature signature, long keyHash, long endMicros, boolean recounted) {
    long startMicros = endMicros - Math.floorMod(endMicros, OccurrenceTally.INTERVAL_MICROS);
    int partition = ClusterMap.getPartition(keyHash);
    OccurrenceTally.Key key = new OccurrenceTally.Key(signature, partition, startMicros);
    Interval interval = intervalsByStart.computeIfAbsent(startMicros, unused -> new Interval());
    long totalCount = interval.totals.merge(key, 1L, Long::sum);
    if (totalCount == 1
        && !interval.signatures.add(signature)
        && interval.totals.size() > MAX_TALLY_COUNT) {
      interval.totals.remove(key);
      interval.omittedCount++;
      return;
    }
    changed.merge(
        key,
        new OccurrenceTally(partition, startMicros, totalCount, recounted ? 0 : 1),
        OccurrenceTally::mergeWith);
  }

  /** Moves the tallies that changed since the previous call to {@code target}. */
  void drainChanges(Map<OccurrenceTally.Key, OccurrenceTally> target) {
    changed.forEach((key, tally) -> target.merge(key, tally, OccurrenceTally::mergeWith));
    changed.clear();
  }

  void evictBefore(long micros) {
    Map<Long, Interval> expired =
        intervalsByStart.headMap(micros - OccurrenceTally.INTERVAL_MICROS);
    long omittedCount =
        expired.values().stream().mapToLong(interval -> interval.omittedCount).sum();
    if (omittedCount > 0) {
      LOGGER.warn(
          "The findings' counts omit {} occurrences, because an interval had over {} tallies",
          omittedCount,
          MAX_TALLY_COUNT);
    }
    expired.clear();
  }
}
