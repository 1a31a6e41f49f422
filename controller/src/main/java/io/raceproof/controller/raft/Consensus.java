package io.raceproof.controller.raft;

import java.io.IOException;
import java.util.Set;

/**
 * What a leader needs from its Raft group. Requests throw {@link NoLeaderException} on other nodes.
 */
public interface Consensus {
  String getNodeId();

  /** Returns the ids of the group's voters. By default, this node is the only one. */
  default Set<String> listVoterIds() {
    return Set.of(getNodeId());
  }

  /** Returns once a majority has stored {@code command} and this node has applied it. */
  void submitCommand(byte[] command) throws IOException;

  /** Returns once this node has applied every command committed before the call. */
  void awaitReadIndex() throws IOException;

  /** Returns the term of the log's entry 0, or 0 if it is unknown. */
  default long getFirstTerm() {
    return 0;
  }

  /** As {@link #awaitReadIndex}, but frequent calls may wait to share one round of messages. */
  default void awaitSharedReadIndex() throws IOException {
    awaitReadIndex();
  }
}
