package io.raceproof.controller;

import io.raceproof.controller.blob.ReplicatedBlobStore;
import io.raceproof.controller.leader.RevisionService;
import io.raceproof.controller.raft.RaftNode;
import io.raceproof.controller.raft.Voter;
import io.raceproof.protocol.cluster.ControllerGroup;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Adds and removes one voter at a time. */
final class VoterService implements ControllerGroup {
  private final RaftNode raft;
  private final ReplicatedBlobStore blobs;
  private final RevisionService revisions;

  VoterService(RaftNode raft, ReplicatedBlobStore blobs, RevisionService revisions) {
    this.revisions = revisions;
    this.raft = raft;
    this.blobs = blobs;
  }

  @Override
  public void addControllerOnce(String nodeId, String apiUrl, long revision) throws IOException {
    recordRequest(nodeId, "promote", revision);
    Voter added = new Voter(nodeId, apiUrl);
    // The first copy precedes the vote, so that a failure leaves the group as it was. The second
    // covers the blobs that were stored meanwhile.
    blobs.awaitRepair(List.of(added), 1);
    raft.changeVoters(
        voters ->
            voters.stream().anyMatch(voter -> voter.id().equals(nodeId))
                ? voters
                : Stream.concat(voters.stream(), Stream.of(added)).toList());
    blobs.awaitRepair(List.of(added), 1);
  }

  @Override
  public List<String> listControllerIds() throws IOException {
    raft.awaitReadIndex();
    return raft.getStatus().voters().stream().map(Voter::id).toList();
  }

  @Override
  public void removeControllerOnce(String nodeId, long revision) throws IOException {
    recordRequest(nodeId, "remove", revision);
    if (!listControllerIds().contains(nodeId)) {
      return;
    }
    UnaryOperator<List<Voter>> removal =
        voters -> voters.stream().filter(voter -> !voter.id().equals(nodeId)).toList();
    List<Voter> remaining = removal.apply(raft.getStatus().voters());
    if (!remaining.isEmpty()) {
      blobs.awaitRepair(remaining, remaining.size() / 2 + 1);
    }
    raft.changeVoters(removal);
  }

  /** A repeat proceeds while it is the latest command on its voter, to finish a failed attempt. */
  private void recordRequest(String nodeId, String action, long revision) throws IOException {
    revisions.commitOnce("the vote of " + nodeId, action, revision);
  }
}
