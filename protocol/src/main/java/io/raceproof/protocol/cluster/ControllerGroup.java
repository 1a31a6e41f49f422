package io.raceproof.protocol.cluster;

import java.io.IOException;

/** Changes the set of voting controllers. Calls block and may be retried. */
public interface ControllerGroup {
  /** Adds a running controller, which catches up before it votes. */
  void addController(String nodeId, String apiUrl) throws IOException;

  /** Removes a voter. Does nothing if {@code nodeId} is not one. */
  void removeController(String nodeId) throws IOException;
}
