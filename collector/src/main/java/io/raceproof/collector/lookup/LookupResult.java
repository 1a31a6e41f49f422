package io.raceproof.collector.lookup;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.witness.MissingEvidence;
import java.util.List;

/**
 * What all collectors found for one lookup.
 *
 * @param events may hold duplicates, and only the linked event of a trace found by message id
 * @param missingEvidence matching batches that no collector read
 */
public record LookupResult(List<Event> events, List<MissingEvidence> missingEvidence) {}
