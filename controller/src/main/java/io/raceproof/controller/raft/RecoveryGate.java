package io.raceproof.controller.raft;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restarted voter from acting on a disk that may be stale or empty.
 *
 * <p>The voter takes no part in Raft until it has learned a floor from its peers: a term at least
 * as high as any in which it voted, and a log position that covers every entry that it helped to
 * commit. It then follows no leader below that term, and supports no candidate, itself included,
 * whose log is behind that position. See journal/controller-recovery.md.
 *
 * <p>Thread-safe.
 */
final class RecoveryGate {
  private final String nodeId;
  private final BooleanSupplier haveEarlierElectionsEnded;

  /**
   * Whether the next statuses are requested after those elections: see {@link ElectionDeadline}.
   */
  private boolean electionsEnded;

  private @Nullable LogPosition logFloor;
  private long termFloor;
  private boolean recovered;
  private boolean overridden;
  private Set<String> expectedIds = Set.of();

  RecoveryGate(String nodeId, BooleanSupplier haveEarlierElectionsEnded) {
    this.haveEarlierElectionsEnded = haveEarlierElectionsEnded;
    this.nodeId = nodeId;
    electionsEnded = haveEarlierElectionsEnded.getAsBoolean();
  }

  /**
   * Makes recovery wait for {@code ids}, also outside the stored group, unless a peer is recovered.
   */
  synchronized void expectPeers(Set<String> ids) {
    expectedIds = ids;
  }

  /** Advances recovery with the statuses of the peers that answered one round of requests. */
  synchronized void updateFloor(VoterStatus local, List<VoterStatus> peers) {
    recovered |= logFloor != null && !local.lastEntry().isBehind(logFloor);
    if (recovered) {
      return;
    }
    VoterStatus newest = local;
    long maxTerm = local.term();
    for (VoterStatus peer : peers) {
      newest = newest.lastEntry().isBehind(peer.lastEntry()) ? peer : newest;
      maxTerm = Math.max(maxTerm, peer.term());
    }
    if (overridden || hasRecoveryQuorum(newest.voters(), peers, maxTerm)) {
      logFloor = newest.lastEntry();
      termFloor = Math.max(termFloor, maxTerm);
      recovered = !local.lastEntry().isBehind(logFloor);
    }
    electionsEnded = haveEarlierElectionsEnded.getAsBoolean();
  }

  /**
   * Whether {@code peers} are all other voters, or else recovered voters that intersect every
   * majority and include the latest leader, which alone knows the acknowledgements still in flight.
   */
  private boolean hasRecoveryQuorum(List<Voter> voters, List<VoterStatus> peers, long maxTerm) {
    Set<String> otherIds =
        voters.stream().map(Voter::id).filter(id -> !id.equals(nodeId)).collect(Collectors.toSet());
    List<VoterStatus> responders =
        peers.stream().filter(peer -> otherIds.contains(peer.id())).toList();
    if (peers.stream().noneMatch(VoterStatus::recovered)
        && !peers.stream().map(VoterStatus::id).toList().containsAll(expectedIds)) {
      // All these logs may be backups from before the group grew.
      return false;
    }
    if (responders.size() == otherIds.size()) {
      // A joining node knows no voters until a peer answers.
      return !voters.isEmpty();
    }
    int majority = voters.size() / 2 + 1;
    return electionsEnded
        && responders.stream().filter(VoterStatus::recovered).count() > voters.size() - majority
        && responders.stream().anyMatch(peer -> peer.leader() && peer.term() == maxTerm);
  }

  /** Takes the floor from the reachable peers only. Entries held only by the others are lost. */
  synchronized void overrideQuorum() {
    overridden = true;
  }

  synchronized boolean isOverridden() {
    return overridden;
  }

  synchronized long getTermFloor() {
    return termFloor;
  }

  synchronized boolean isRecovered() {
    return recovered;
  }

  /** Whether a state that has applied the log through {@code applied} reflects the log floor. */
  synchronized boolean isFloorApplied(LogPosition applied) {
    return recovered && logFloor != null && !applied.isBehind(logFloor);
  }

  synchronized void checkLeader(long leaderTerm) throws IOException {
    requireLogFloor();
    if (leaderTerm < termFloor) {
      throw new IOException("leader term " + leaderTerm + " is below the term floor " + termFloor);
    }
  }

  synchronized void checkCandidate(long electionTerm, LogPosition lastEntry) throws IOException {
    LogPosition floor = requireLogFloor();
    if (electionTerm <= termFloor) {
      throw new IOException(nodeId + " may already have voted in term " + electionTerm);
    }
    if (!recovered && lastEntry.isBehind(floor)) {
      throw new IOException("candidate log " + lastEntry + " is behind the log floor " + floor);
    }
  }

  private LogPosition requireLogFloor() throws IOException {
    if (logFloor == null) {
      throw new IOException(
          nodeId + " has restarted and is waiting to compare logs with its peers");
    }
    return logFloor;
  }
}
