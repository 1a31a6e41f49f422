package io.raceproof.controller;

import io.raceproof.controller.raft.RaftNode;
import io.raceproof.controller.raft.Voter;
import io.raceproof.protocol.cluster.ControllerGroup;
import java.io.IOException;
import java.util.stream.Stream;

/** Adds and removes one voter at a time. */
final class VoterService implements ControllerGroup {
  private final RaftNode raft;

  VoterService(RaftNode raft) {
    this.raft = raft;
  }

  @Override
  public void addController(String nodeId, String apiUrl) throws IOException {
    raft.changeVoters(
        voters ->
            voters.stream().anyMatch(voter -> voter.id().equals(nodeId))
                ? voters
                : Stream.concat(voters.stream(), Stream.of(new Voter(nodeId, apiUrl))).toList());
  }

  @Override
  public void removeController(String nodeId) throws IOException {
    raft.changeVoters(
        voters -> voters.stream().filter(voter -> !voter.id().equals(nodeId)).toList());
  }
}
