package io.raceproof.collector.lookup;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.PatternUsage;
import java.util.List;

/**
 * What all collectors found for one lookup.
 *
 * @param events may hold duplicates, and only the linked event of a trace found by message id
 * @param missingEvidence matching batches that no collector read
 * @param patternUsages the fleet-wide usage of every key pattern
 */
public record LookupResult(
    List<Event> events, List<MissingEvidence> missingEvidence, List<PatternUsage> patternUsages) {}
