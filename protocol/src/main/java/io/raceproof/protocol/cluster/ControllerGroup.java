package io.raceproof.protocol.cluster;

import java.io.IOException;
import java.util.List;

/** Changes the set of voting controllers. Calls block and may be retried. */
public interface ControllerGroup {
  /**
   * Adds a running controller, and returns once it has the log and a verified copy of each blob.
   */
  default void addController(String nodeId, String apiUrl) throws IOException {
    addControllerOnce(nodeId, apiUrl, RevisionSource.UNCONDITIONAL);
  }

  /** As {@link #addController}, at a {@link RevisionSource revision}. */
  void addControllerOnce(String nodeId, String apiUrl, long revision) throws IOException;

  /** Returns the ids of the voters, including those that have never started. */
  List<String> listControllerIds() throws IOException;

  /**
   * Removes a voter, unless a majority of the others cannot get a verified copy of each blob. Does
   * nothing if {@code nodeId} is not a voter.
   */
  default void removeController(String nodeId) throws IOException {
    removeControllerOnce(nodeId, RevisionSource.UNCONDITIONAL);
  }

  /** As {@link #removeController}, at a {@link RevisionSource revision}. */
  void removeControllerOnce(String nodeId, long revision) throws IOException;
}
