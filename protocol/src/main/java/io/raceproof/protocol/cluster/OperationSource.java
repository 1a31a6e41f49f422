package io.raceproof.protocol.cluster;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.witness.OperationQuery;
import java.io.IOException;
import java.util.List;

/** The collectors' interface for sandbox workers. Calls block. */
public interface OperationSource {
  int MAX_EVENT_COUNT = 4;

  /**
   * Returns up to {@link #MAX_EVENT_COUNT} retained events that match {@code query} and are nearest
   * to {@code nearMicros}. A query that covers all emitters returns only earlier events.
   */
  List<Event> findOperations(OperationQuery query, long nearMicros) throws IOException;

  default LogRange readLogRange() throws IOException {
    return LogRange.estimate();
  }
}
