package io.raceproof.collector.lookup;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.PatternUsage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What all collectors found for one lookup.
 *
 * @param events may hold duplicates, and only the linked event of a trace found by message id
 * @param missingEvidence matching batches that no collector read
 * @param patternUsages every shard's usage of every key pattern
 */
public record LookupResult(
    List<Event> events, List<MissingEvidence> missingEvidence, List<PatternUsage> patternUsages) {
  /** Returns the fleet-wide usage of {@code patternIds}. */
  public List<PatternUsage> mergeUsages(Set<Long> patternIds) {
    Map<Long, PatternUsage> merged = new TreeMap<>();
    for (PatternUsage usage : patternUsages) {
      if (patternIds.contains(usage.patternId())) {
        merged.merge(usage.patternId(), usage, PatternUsage::merge);
      }
    }
    return List.copyOf(merged.values());
  }
}
