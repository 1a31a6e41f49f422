package io.raceproof.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecoveryGateTest {
  private static final List<Voter> VOTERS =
      Stream.of("a", "b", "c", "d", "e").map(id -> new Voter(id, id)).toList();
  private static final LogPosition NEWEST = new LogPosition(7, 100);
  private static final VoterStatus EMPTY_LOCAL =
      new VoterStatus("a", false, false, 0, LogPosition.EMPTY, VOTERS);
  private static final VoterStatus LEADER = new VoterStatus("b", true, true, 7, NEWEST, VOTERS);

  private final RecoveryGate gate = new RecoveryGate("a");

  @Test
  void rejectsOldLeadersRepeatedTermsAndCandidatesBehindTheFloor() throws IOException {
    gate.updateFloor(EMPTY_LOCAL, List.of(LEADER, createFollower("c"), createFollower("d")));

    gate.checkLeader(7);
    gate.checkCandidate(8, NEWEST);
    assertThat(gate.isRecovered()).isFalse();
    assertThatThrownBy(() -> gate.checkLeader(6)).hasMessageContaining("term floor 7");
    assertThatThrownBy(() -> gate.checkCandidate(7, NEWEST))
        .hasMessageContaining("already have voted");
    assertThatThrownBy(() -> gate.checkCandidate(8, new LogPosition(7, 99)))
        .hasMessageContaining("log floor");
  }

  @Test
  void majorityWithoutTheLeaderIsNoQuorum() {
    gate.updateFloor(
        EMPTY_LOCAL, List.of(createFollower("c"), createFollower("d"), createFollower("e")));

    assertThatThrownBy(() -> gate.checkLeader(7)).hasMessageContaining("waiting to compare logs");
  }

  @Test
  void recoveringPeerDoesNotCountTowardTheQuorum() {
    gate.updateFloor(
        EMPTY_LOCAL,
        List.of(
            LEADER, createFollower("c"), new VoterStatus("d", false, false, 7, NEWEST, VOTERS)));

    assertThatThrownBy(() -> gate.checkLeader(7)).hasMessageContaining("waiting to compare logs");
  }

  private static VoterStatus createFollower(String id) {
    return new VoterStatus(id, true, false, 7, new LogPosition(7, 99), VOTERS);
  }
}
