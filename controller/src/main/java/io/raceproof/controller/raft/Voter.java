package io.raceproof.controller.raft;

import org.apache.ratis.protocol.RaftPeer;

/**
 * A member of the Raft group.
 *
 * @param address the argument that {@link PeerTransport} receives for this voter
 */
public record Voter(String id, String address) {
  RaftPeer toRaftPeer() {
    return RaftPeer.newBuilder().setId(id).setAddress(address).build();
  }
}
