package io.raceproof.collector.lookup;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.witness.MissingEvidence;
import java.util.Collection;
import java.util.List;

/**
 * What all collectors found for one lookup.
 *
 * @param events may hold duplicates, and only the linked event of a trace found by message id
 * @param missingEvidence matching batches that no collector read
 */
public record LookupResult(List<Event> events, List<MissingEvidence> missingEvidence) {
  private static final int EVENT_OVERHEAD_BYTES = 1024;

  /** Returns about the heap size of {@code events}. */
  public static long countBytes(Collection<Event> events) {
    return events.stream().mapToLong(LookupResult::countBytes).sum();
  }

  public static long countBytes(Event event) {
    return (long) EVENT_OVERHEAD_BYTES
        + event.operation().request().length()
        + event.operation().response().length();
  }
}
