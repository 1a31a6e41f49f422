package io.raceproof.protocol.cluster;

import io.raceproof.protocol.status.NodeStatus;
import java.io.IOException;
import java.util.List;

/** The nodes of a {@link StatusSource}'s status, at a cost that does not grow with the fleet. */
public interface NodeDirectory {
  /** Omits the collectors that have left the map and whose examples the others have copied. */
  List<NodeStatus> listNodes() throws IOException;
}
