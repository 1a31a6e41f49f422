package io.raceproof.stores.api;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** An immutable initial state, derived from a recording and bound to its private servers. */
public interface Seed {
  /** Discards what earlier runs left in the servers and loads this state. Connections stay open. */
  void resetStores() throws IOException;

  /**
   * Returns the reads of state that this seed does not know.
   *
   * @param runEvents the events of one run from this seed, in order of completion
   */
  List<UnknownRead> findUnknownReads(List<Event> runEvents);

  /**
   * Returns the columns of seeded rows whose values are invented, and that no recorded statement
   * replaces. A run may add to one without reading it. Call it after {@link #resetStores}.
   */
  default Set<Resource> collectPlaceholders() throws IOException {
    return Set.of();
  }

  /**
   * Returns the events of the run that has just ended, with accesses that name the keys of the
   * stores' snapshots. Call it while the stores hold the run's final state.
   */
  default List<Event> resolveAccesses(List<Event> runEvents) throws IOException {
    return runEvents;
  }
}
