package io.raceproof.collector.peer;

import io.raceproof.protocol.cluster.Member;

/** Carries messages between collectors. It may lose, delay, duplicate and reorder them. */
public interface PeerNetwork {
  /** Sends {@code message} to the incarnation that {@code receiver} names, without blocking. */
  void sendMessage(Member receiver, PeerMessage message);

  /** Discards what is still queued for {@code receiver}. */
  default void discardMessages(Member receiver) {}
}
