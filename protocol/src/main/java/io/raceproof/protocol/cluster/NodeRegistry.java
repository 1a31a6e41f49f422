package io.raceproof.protocol.cluster;

import java.io.IOException;

/** The controller's interface for nodes of any role. Calls block and may be retried. */
public interface NodeRegistry {
  void reportNode(NodeReport report) throws IOException;

  /** Starts or ends moving a collector's partitions and batches to the other collectors. */
  default void setDraining(String nodeId, boolean draining) throws IOException {
    setDrainingOnce(nodeId, draining, RevisionSource.UNCONDITIONAL);
  }

  /** As {@link #setDraining}, at a {@link RevisionSource revision}. */
  void setDrainingOnce(String nodeId, boolean draining, long revision) throws IOException;

  /** Forgets a stopped node. */
  void removeNode(String nodeId) throws IOException;
}
