package io.raceproof.replay.worker;

import io.raceproof.protocol.cluster.OperationSource;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.witness.OperationQuery;
import io.raceproof.replay.plan.Events;
import java.io.IOException;
import java.util.Collections;
import java.util.List;

/** Reads more matches of a query over all emitters than one lookup returns. */
final class OperationPages {
  private static final int MAX_PAGE_COUNT = 8;

  private OperationPages() {}

  /** Adds the matches before {@code beforeMicros} to {@code found}. Returns false if too many. */
  static boolean readAllPages(
      OperationSource operations, OperationQuery query, long beforeMicros, List<Event> found)
      throws IOException {
    long pageEndMicros = beforeMicros;
    for (int count = 0; count < MAX_PAGE_COUNT; count++) {
      List<Event> page = operations.findOperations(query, pageEndMicros);
      found.addAll(page);
      if (page.size() < OperationSource.MAX_EVENT_COUNT) {
        return true;
      }
      pageEndMicros = Collections.min(page, Events.BY_START).position().startMicros();
    }
    return false;
  }
}
