package io.raceproof.stores.api;

import java.io.IOException;

/** A copy of what a run has left in private servers. */
public interface Checkpoint {
  /**
   * Loads the copy. Call it after a reset to the run's seed. A server that makes no copies keeps
   * that seed, so the caller must compare a snapshot with the run's.
   */
  void restoreState() throws IOException;
}
