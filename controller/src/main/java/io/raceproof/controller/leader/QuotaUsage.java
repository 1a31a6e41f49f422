package io.raceproof.controller.leader;

import io.raceproof.protocol.witness.Witness;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The witnesses that count against one {@link Reservations.Quota}. Not thread-safe. */
final class QuotaUsage {
  private record Entry(Witness witness, Instant acceptedAt) {}

  private final Deque<Entry> entries = new ArrayDeque<>();
  private final Map<Long, Integer> countsByKey = new HashMap<>();
  private final Map<Long, Integer> countsByPattern = new HashMap<>();

  /** While one key or pattern holds a quarter of {@code limit}, the others get a quarter more. */
  boolean canAdd(Witness witness, int limit) {
    int quarter = limit / 4;
    return entries.size() < limit
        || (entries.size() < limit + quarter
            && (isCrowdedOut(countsByKey, witness.keyHash(), quarter)
                || isCrowdedOut(countsByPattern, witness.signature().patternId(), quarter)));
  }

  void addWitness(Witness witness, Instant now) {
    entries.add(new Entry(witness, now));
    updateCounts(witness, 1);
  }

  void removeWitnesses(Predicate<Witness> filter) {
    for (Iterator<Entry> iterator = entries.iterator(); iterator.hasNext(); ) {
      Witness witness = iterator.next().witness;
      if (filter.test(witness)) {
        iterator.remove();
        updateCounts(witness, -1);
      }
    }
  }

  void removeAcceptedThrough(Instant cutoff) {
    while (!entries.isEmpty() && !entries.element().acceptedAt.isAfter(cutoff)) {
      updateCounts(entries.remove().witness, -1);
    }
  }

  private void updateCounts(Witness witness, int change) {
    countsByKey.merge(witness.keyHash(), change, QuotaUsage::sumCounts);
    countsByPattern.merge(witness.signature().patternId(), change, QuotaUsage::sumCounts);
  }

  private static @Nullable Integer sumCounts(Integer count, Integer change) {
    return count + change == 0 ? null : count + change;
  }

  private static boolean isCrowdedOut(Map<Long, Integer> counts, long id, int quarter) {
    return counts.getOrDefault(id, 0) < quarter && Collections.max(counts.values()) >= quarter;
  }
}
