package io.raceproof.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.testsupport.KnownBug;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecoveryGateTest {
  private static final List<Voter> VOTERS =
      Stream.of("a", "b", "c", "d", "e").map(id -> new Voter(id, id)).toList();
  private static final LogPosition NEWEST = new LogPosition(7, 100);
  private static final VoterStatus EMPTY_LOCAL =
      new VoterStatus("a", false, false, 0, 0, LogPosition.EMPTY, VOTERS);
  private static final VoterStatus LEADER = new VoterStatus("b", true, true, 7, 0, NEWEST, VOTERS);

  private final RecoveryGate gate = new RecoveryGate("a", () -> true);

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
            LEADER, createFollower("c"), new VoterStatus("d", false, false, 7, 0, NEWEST, VOTERS)));

    assertThatThrownBy(() -> gate.checkLeader(7)).hasMessageContaining("waiting to compare logs");
  }

  @Test
  void appendedLogIsNotYetAnAppliedState() {
    VoterStatus caughtUp = new VoterStatus("a", false, false, 7, 0, NEWEST, VOTERS);
    assertThat(gate.isFloorApplied(NEWEST)).isFalse();
    gate.updateFloor(caughtUp, List.of(LEADER, createFollower("c"), createFollower("d")));
    assertThat(gate.isRecovered()).isTrue();
    assertThat(gate.isFloorApplied(new LogPosition(7, 99))).isFalse();
    assertThat(gate.isFloorApplied(NEWEST)).isTrue();
    // A later leader may have truncated the uncommitted end of the floor.
    assertThat(gate.isFloorApplied(new LogPosition(8, 99))).isTrue();
  }

  /**
   * Before it lost its disk, {@code a} voted in term 8 for {@code e}, which it cannot reach now.
   */
  @Test
  void voteThatOnlyAnUnreachableCandidateSawIsNotRepeated() throws IOException {
    AtomicLong nanos = new AtomicLong();
    ElectionDeadline candidate = new ElectionDeadline(Duration.ofSeconds(1), nanos::get);
    candidate.recordRequest(8);
    ElectionDeadline elections = new ElectionDeadline(Duration.ofSeconds(1), nanos::get);
    RecoveryGate restarted = new RecoveryGate("a", elections::haveEarlierElectionsEnded);
    List<VoterStatus> unaware = List.of(LEADER, createFollower("c"), createFollower("d"));

    // The candidate can still win term 8 with the forgotten vote and that of d.
    nanos.set(TimeUnit.SECONDS.toNanos(2));
    restarted.updateFloor(EMPTY_LOCAL, unaware);
    restarted.updateFloor(EMPTY_LOCAL, unaware);
    candidate.checkReply(8);
    assertThatThrownBy(() -> restarted.checkCandidate(8, NEWEST)).hasMessageContaining("waiting");

    // The first of these rounds may have begun during the election.
    nanos.set(TimeUnit.SECONDS.toNanos(3));
    restarted.updateFloor(EMPTY_LOCAL, unaware);
    assertThatThrownBy(() -> restarted.checkCandidate(8, NEWEST)).hasMessageContaining("waiting");
    restarted.updateFloor(EMPTY_LOCAL, unaware);
    restarted.checkCandidate(8, NEWEST);
    assertThatThrownBy(() -> candidate.checkReply(8)).hasMessageContaining("had ended");
  }

  @Test
  void backupsOfASmallerGroupWaitForTheOtherListedControllers() throws IOException {
    List<Voter> formerGroup = VOTERS.subList(0, 3);
    LogPosition backupEnd = new LogPosition(2, 10);
    List<VoterStatus> restored =
        Stream.of("a", "b", "c")
            .map(id -> new VoterStatus(id, false, false, 2, 0, backupEnd, formerGroup))
            .toList();
    gate.expectPeers(Set.of("b", "c", "d", "e"));

    gate.updateFloor(restored.get(0), restored.subList(1, 3));

    assertThatThrownBy(() -> gate.checkCandidate(3, backupEnd)).hasMessageContaining("waiting");
  }

  /** The gate cannot tell this from a restart on an old disk, which {@link RaftNodeTest} shows. */
  @Test
  @KnownBug("restart-beside-absent-voter")
  void voterWithACurrentDiskRecoversFromOneOfTwoPeers() {
    List<Voter> voters = VOTERS.subList(0, 3);

    gate.updateFloor(
        new VoterStatus("a", false, false, 7, 0, NEWEST, voters),
        List.of(new VoterStatus("b", true, true, 7, 0, NEWEST, voters)));

    assertThat(gate.isRecovered()).isTrue();
  }

  private static VoterStatus createFollower(String id) {
    return new VoterStatus(id, true, false, 7, 0, new LogPosition(7, 99), VOTERS);
  }
}
