package io.raceproof.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.controller.raft.NoLeaderException;
import io.raceproof.controller.state.EpochMicros;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.batch.UnwatchedOperation;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.CollectorHealth;
import io.raceproof.protocol.cluster.CollectorHeartbeat;
import io.raceproof.protocol.cluster.CollectorRegistry;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.cluster.EmitterProgress;
import io.raceproof.protocol.cluster.EmitterRegistration;
import io.raceproof.protocol.cluster.EmitterRoster;
import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.cluster.HeartbeatReply;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.NodeRegistry;
import io.raceproof.protocol.cluster.Retirement;
import io.raceproof.protocol.cluster.RevisionSource;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.cluster.StaleCommandException;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.protocol.status.EventCounts;
import io.raceproof.protocol.status.NodeStatus;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Witness;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MembershipTest {
  private static final Member FIRST = createCollector("first", 11);
  private static final Member SECOND = createCollector("second", 22);

  private final Map<Long, Long> acknowledgedByEmitter = new HashMap<>();
  private long replayLagMillis;
  private TestLeader leader;

  @BeforeEach
  void startLeader() throws IOException {
    leader = new TestLeader();
    sendStatus(FIRST, List.of());
    sendStatus(SECOND, List.of());
  }

  @Test
  void silentCollectorLosesItsPartitionsButNotItsWindowCounts() throws IOException {
    for (int second = 0; second < 10; second++) {
      leader.advanceSeconds(1);
      sendStatus(FIRST, List.of());
      if (second < 5) {
        assertThat(sendStatus(SECOND, List.of()).map().collectors()).hasSize(2);
      }
    }
    leader.startTerm();

    assertThat(sendStatus(FIRST, List.of()).map().partitionOwners()).containsOnly("first");
    assertThat(leader.getStatus().windows().complete()).isEqualTo(200);
  }

  @Test
  void collectorThatRejoinsHasItsWindowsCountedOnce() throws IOException {
    assertThat(leader.getStatus().windows().complete()).isEqualTo(200);

    leader.submitCommand(new StateCommand.ExpireCollectors(Set.of(SECOND.incarnation())).encode());
    sendStatus(SECOND, List.of());

    assertThat(leader.getStatus().windows().complete()).isEqualTo(200);
  }

  @Test
  void collectorThatWasOnlySlowGetsALongerTimeout() throws IOException {
    for (int expectedSeconds : List.of(5, 12, 22, 22)) {
      leader.startTerm();
      int seconds = 0;
      do {
        leader.advanceSeconds(1);
        seconds++;
      } while (seconds < 60 && sendStatus(FIRST, List.of()).map().collectors().size() == 2);
      assertThat(seconds).isEqualTo(expectedSeconds);
      leader
          .getService(CollectorRegistry.class)
          .sendHeartbeat(
              new CollectorHeartbeat(
                  SECOND,
                  2,
                  0,
                  List.of(),
                  List.of(),
                  List.of(),
                  List.of(),
                  CollectorHealth.NORMAL,
                  null));
    }
  }

  @Test
  void silenceOfAllCollectorsMovesNoPartitionAtFirst() throws IOException {
    leader.advanceSeconds(15);

    assertThat(sendStatus(FIRST, List.of()).map().epoch()).isEqualTo(2);
  }

  @Test
  void ledgerCountsUnshuffledEventsOnceWhenTwoCollectorsReportThem() throws IOException {
    registerEmitter(1, "pod-a", 60);
    acknowledgedByEmitter.put(1L, 250L);
    sendStatus(FIRST, List.of(), createProgress(1, 9, 200));
    acknowledgedByEmitter.put(1L, 300L);
    sendStatus(SECOND, List.of());

    assertThat(leader.getStatus().events().acknowledged()).isEqualTo(300);
    assertThat(leader.getStatus().events().pending()).isEqualTo(110);
  }

  @Test
  void ledgerDoesNotDropWhileANewOwnerReadsTheLog() throws IOException {
    registerEmitter(1, "pod-a", 60);
    sendStatus(FIRST, List.of(), createProgress(1, 9, 200));
    leader.advanceSeconds(5);
    leader.startTerm();

    sendStatus(SECOND, List.of(), createProgress(1, 2, 20));

    assertThat(leader.getStatus().events().acknowledged()).isEqualTo(200);
  }

  @Test
  void ledgerDoesNotDropAtALeaderChange() throws IOException {
    registerEmitter(1, "pod-a", 60);
    sendStatus(FIRST, List.of(), createProgress(1, 5, 100));
    EventCounts shown = leader.getStatus().events();

    leader.startTerm();

    assertThat(leader.getStatus().events()).isEqualTo(shown);
  }

  @Test
  void unshuffledEventsAndWindowsStayCountedWhenTheirCollectorFailsWithTheLeader()
      throws IOException {
    registerEmitter(1, "pod-a", 60);
    registerEmitter(2, "pod-b", 60);
    acknowledgedByEmitter.putAll(Map.of(1L, 300L, 2L, 50L));
    sendStatus(FIRST, List.of(), createProgress(1, 9, 200));
    assertThat(leader.getStatus().events().acknowledged()).isEqualTo(350);

    leader.startTerm();
    acknowledgedByEmitter.clear();
    sendStatus(SECOND, List.of(), createProgress(1, 10, 220));

    assertThat(leader.getStatus().events())
        .isEqualTo(new EventCounts(355, 0, 350, 140, 210, 4, 2, 3));
    assertThat(leader.getStatus().windows().complete()).isEqualTo(200);
  }

  @Test
  void statusShowsTheReplicatedCountsIfACommitFails() throws IOException {
    registerEmitter(1, "pod-a", 60);
    sendStatus(FIRST, List.of(), createProgress(1, 5, 100));
    leader.getStatus();
    sendStatus(FIRST, List.of(), createProgress(1, 6, 120));

    leader.rejectsCommands = true;

    assertThat(leader.getStatus().events().acknowledged()).isEqualTo(100);
  }

  @Test
  void statusRequestsCommitOnlyChangesAndAtALimitedRate() throws IOException {
    registerEmitter(1, "pod-a", 60);
    leader.getStatus();
    int commandCount = leader.log.size();
    leader.getStatus();
    assertThat(leader.log).hasSize(commandCount);

    for (int sequence = 10; sequence < 500; sequence++) {
      sendStatus(FIRST, List.of(), createProgress(1, sequence, sequence));
      leader.getStatus();
    }
    EventCounts shown = leader.getStatus().events();
    assertThat(leader.log).hasSizeBetween(commandCount + 1, commandCount + 50);
    leader.startTerm();
    assertThat(leader.getStatus().events()).isEqualTo(shown);
  }

  @Test
  void stalledLeaderDoesNotExpireCollectors() throws IOException {
    leader.now = leader.now.plusSeconds(30);
    leader.advanceSeconds(1);

    assertThat(sendStatus(FIRST, List.of()).map().epoch()).isEqualTo(2);
  }

  @Test
  void drainingCollectorOwnsNoPartitionEvenAfterARestart() throws IOException {
    leader.getService(NodeRegistry.class).setDraining("second", true);

    ClusterMap map = sendStatus(createCollector("second", 23), List.of()).map();

    assertThat(map.collectors()).extracting(Member::incarnation).containsExactly(11L, 23L);
    assertThat(map.partitionOwners()).containsOnly("first");
  }

  @Test
  void bufferOfAReplacedEmitterCountsAsDropped() throws IOException {
    registerEmitter(1, "pod-a", 60);
    sendStatus(FIRST, List.of(), createProgress(1, 5, 100));
    leader.advanceSeconds(1);
    registerEmitter(2, "pod-a", 0);
    EventCounts before = leader.getStatus().events();
    assertThat(before.buffered()).isEqualTo(1);

    for (int second = 0; second < 62; second++) {
      leader.advanceSeconds(1);
      sendStatus(FIRST, List.of());
      sendStatus(SECOND, List.of());
    }

    assertThat(leader.getStatus().events())
        .extracting(EventCounts::emitted, EventCounts::buffered, EventCounts::dropped)
        .containsExactly(before.emitted(), 0L, before.dropped() + 1);
  }

  @Test
  void delayedCopyOfADrainDoesNotFollowALaterUndrain() throws IOException {
    NodeRegistry nodes = leader.getService(NodeRegistry.class);
    long revision = readRevision();
    nodes.setDrainingOnce("second", true, revision);
    nodes.setDrainingOnce("first", false, revision);
    nodes.setDrainingOnce("second", false, readRevision());
    leader.startTerm();

    assertThatExceptionOfType(StaleCommandException.class)
        .isThrownBy(
            () -> leader.getService(NodeRegistry.class).setDrainingOnce("second", true, revision));
    assertThat(sendStatus(FIRST, List.of()).map().partitionOwners()).contains("second");
  }

  @Test
  void delayedCopyOfARetirementSparesTheSuccessor() throws IOException {
    EmitterRoster roster = leader.getService(EmitterRoster.class);
    registerEmitter(1, "pod-a", 60);
    long revision = readRevision();
    assertThat(roster.retireEmitterOnce("pod-a", revision)).hasSize(1);
    registerEmitter(2, "pod-a", 0);

    assertThat(roster.retireEmitterOnce("pod-a", revision)).isEmpty();
    assertThat(roster.retireEmitterOnce("pod-a", readRevision()))
        .containsExactly(EmitterStatus.formatId(2));
  }

  private long readRevision() throws IOException {
    return leader.getService(RevisionSource.class).readRevision().revision();
  }

  @Test
  void epochPassesAnyThatACollectorHasSeen() throws IOException {
    assertThat(reportLaterEpoch().epoch()).isEqualTo(41);
  }

  @Test
  void laterEpochReassignsEveryPartitionOnlyInVersion3() throws IOException {
    assertThat(reportLaterEpoch().partitionEpochs()).containsOnly(41L);

    leader = TestLeader.createVersion2();
    sendStatus(FIRST, List.of());
    List<Long> expectedEpochs = sendStatus(SECOND, List.of()).map().partitionEpochs();
    assertThat(reportLaterEpoch().partitionEpochs()).isEqualTo(expectedEpochs);
    assertThat(leader.state.getMembership().countRejoins(FIRST, leader.now)).isEqualTo(1);
  }

  @Test
  void version2StatusHasNoNewEnumValue() throws IOException {
    leader = TestLeader.createVersion2();
    sendStatus(FIRST, List.of());
    registerEmitter(7, "a", 1);
    UnwatchedOperation disabledHook =
        new UnwatchedOperation("redisson", UnwatchedOperation.DISABLED_HOOK_PREFIX + "1", 1);
    sendStatus(
        FIRST,
        List.of(),
        new EmitterProgress(
            7,
            1,
            EpochMicros.of(leader.now),
            new EmitterLedger(2, 2, 0, 0, 0, 0),
            2,
            List.of(),
            List.of(disabledHook),
            List.of()));
    assertThat(Json.MAPPER.writeValueAsString(leader.getStatus()))
        .doesNotContain("\"unknown\"", "\"hook_disabled\"")
        .contains("is not supported");

    leader.submitCommand(new StateCommand.UpgradeFormat().encode());
    assertThat(Json.MAPPER.writeValueAsString(leader.getStatus()))
        .contains("\"unknown\"", "\"hook_disabled\"");
  }

  @Test
  void successorRetiresItsPredecessorInEitherRegistrationOrder() throws IOException {
    registerEmitter(2, "pod-a", 10);
    registerEmitter(1, "pod-a", 20);
    registerEmitter(3, "pod-a", 5);

    assertThat(leader.getStatus().emitters())
        .extracting(EmitterStatus::retirementCause)
        .containsExactly(Retirement.Cause.SUCCESSOR, Retirement.Cause.SUCCESSOR, null);
  }

  @Test
  void silenceRaisesAnAlertAndRetiresNothing() throws IOException {
    registerEmitter(1, "pod-a", 3600);
    leader.advanceSeconds(10);

    assertThat(leader.getStatus().emitters())
        .extracting(EmitterStatus::state)
        .containsExactly(EmitterStatus.State.SILENT);
    assertThat(leader.getStatus().alerts()).anyMatch(alert -> alert.contains("pod-a is silent"));
  }

  @Test
  void syncKeepsEmittersThatAreListedNewerThanTheListOrStillSealing() throws IOException {
    registerEmitter(1, "listed", 60);
    registerEmitter(2, "new", 1);
    registerEmitter(3, "sealing", 60);
    registerEmitter(4, "dead", 60);
    registerEmitter(5, "listed/7", 60);
    sendStatus(FIRST, List.of(), createProgress(3, 5, 100));

    assertThat(
            leader
                .getService(EmitterRoster.class)
                .syncEmitters(Set.of("listed"), leader.now.minusSeconds(3)))
        .containsExactly(EmitterStatus.formatId(4));
  }

  @Test
  void newLeaderCallsNoNodeDownAndNoEmitterSilentBeforeTheyCouldReport() throws IOException {
    registerEmitter(1, "pod-a", 3600);
    leader.reportWorker(TestLeader.WORKER, 1);
    leader.startTerm();

    assertThat(leader.getStatus().nodes())
        .extracting(NodeStatus::state)
        .containsOnly(NodeStatus.State.UNKNOWN);
    assertThat(leader.getStatus().emitters())
        .extracting(EmitterStatus::state)
        .containsOnly(EmitterStatus.State.LIVE);
    assertThat(leader.getStatus().alerts())
        .noneMatch(alert -> alert.matches(".*(is down|is silent|No sandbox).*"));
    leader.advanceSeconds(4);
    assertThat(leader.getStatus().nodes())
        .extracting(NodeStatus::state)
        .containsOnly(NodeStatus.State.DOWN);
  }

  @Test
  void silenceIsMeasuredInTheCollectorsTimeIfTheLeadersClockIsWrong() throws IOException {
    registerEmitter(1, "pod-a", 60);
    EmitterProgress progress = createProgress(1, 5, 100);
    leader.now = leader.now.plusSeconds(45);
    sendClusterTime(progress.sealedThroughMicros(), progress);

    assertThat(leader.getStatus().emitters())
        .extracting(EmitterStatus::state)
        .containsOnly(EmitterStatus.State.LIVE);
  }

  @Test
  void deletionIsDatedInTheCollectorsTime() throws IOException {
    Witness witness = Samples.createAnomaly(1);
    leader.replayWitness(witness, Samples.createConfirmed("a"));
    String id = leader.getOnlyFinding().id();
    leader.now = EpochMicros.toInstant(witness.endMicros()).plusSeconds(600);
    leader.startTerm();
    FindingStore store = leader.getService(FindingStore.class);
    assertThatThrownBy(() -> store.deleteFinding(id)).isInstanceOf(NoLeaderException.class);

    sendClusterTime(witness.endMicros() - 1_000_000);
    store.deleteFinding(id);

    assertThat(leader.offerWitness(witness).accepted()).isTrue();
  }

  @Test
  void deletionIsNotDatedLateByASmallErrorOfTheLeadersClock() throws IOException {
    Witness witness = Samples.createAnomaly(1);
    leader.replayWitness(witness, Samples.createConfirmed("a"));
    leader.now = EpochMicros.toInstant(witness.endMicros()).plusMillis(1500);
    sendClusterTime(witness.endMicros() - 100_000);

    leader.getService(FindingStore.class).deleteFinding(leader.getOnlyFinding().id());

    assertThat(leader.offerWitness(witness).accepted()).isTrue();
  }

  @Test
  void onlyALastingDifferenceFromTheCollectorsTimeIsAWrongClock() throws IOException {
    for (int errorSeconds : List.of(60, 60, 0, 9, 9, 9, 9, -60, -60, -60)) {
      sendClusterTime(EpochMicros.of(leader.now.minusSeconds(errorSeconds)));
      assertThat(leader.hasWrongClock()).isFalse();
      leader.advanceSeconds(1);
    }
    assertThat(leader.hasWrongClock()).isTrue();
  }

  @Test
  void syncFromAClockThatIsAheadWaitsForTheNextSeal() throws IOException {
    registerEmitter(1, "pod-a", 60);
    Instant listedAt = leader.now.plusMillis(14_900);
    EmitterRoster roster = leader.getService(EmitterRoster.class);
    for (int second = 1; second <= 15; second++) {
      EmitterProgress previousSeal = createProgress(1, second, 100);
      leader.advanceSeconds(1);
      sendStatus(FIRST, List.of(), previousSeal);
      sendStatus(SECOND, List.of());
      assertThatThrownBy(() -> roster.syncEmitters(Set.of(), listedAt))
          .hasMessageContaining("not known yet");
    }
  }

  @Test
  void syncRetiresNobodyWhileACollectorStallsOrFailsOver() throws IOException {
    registerEmitter(1, "pod-a", 60);
    sendStatus(FIRST, List.of());
    sendStatus(SECOND, List.of());
    Instant listedAt = leader.now.plusMillis(1);
    EmitterRoster roster = leader.getService(EmitterRoster.class);
    // The emitter's collector is paused. It expires after 3 s, and the emitter needs time to move.
    for (int second = 1; second <= 13; second++) {
      leader.advanceSeconds(1);
      sendStatus(SECOND, List.of());
      if (second >= 3 && second <= 10) {
        assertThatThrownBy(() -> roster.syncEmitters(Set.of(), listedAt))
            .hasMessageContaining("not known yet");
      }
    }
    assertThat(roster.syncEmitters(Set.of(), listedAt)).containsExactly(EmitterStatus.formatId(1));
  }

  @Test
  void ledgerKeepsTheNewestProgressOfAPurgedEmitter() throws IOException {
    registerEmitter(1, "pod-a", 60);
    sendStatus(FIRST, List.of(), createProgress(1, 9, 200));
    sendStatus(SECOND, List.of(), createProgress(1, 5, 100));
    leader.getService(EmitterRoster.class).retireEmitter("pod-a");
    for (int second = 0; second < 610; second++) {
      leader.advanceSeconds(1);
      sendStatus(FIRST, List.of());
    }
    leader.startTerm();

    assertThat(leader.getStatus().emitters()).isEmpty();
    assertThat(leader.getStatus().events())
        .isEqualTo(new EventCounts(206, 0, 200, 10, 190, 4, 2, 4));
  }

  @Test
  void lateBatchShowsOnTheReportWhoseWindowItOverlaps() throws IOException {
    leader.replayWitness(Samples.createAnomaly(1), Samples.createConfirmed("a"));
    MissingEvidence late = new MissingEvidence(MissingEvidence.Cause.LATE_BATCH, 7, 3, 3, "");
    sendStatus(
        FIRST,
        List.of(
            new WindowDefect(
                late, 0, Samples.WITNESS_MICROS - 1, WindowDefect.Scope.ALL, Set.of(), true)));
    leader.advanceSeconds(1);
    assertThat(leader.getOnlyFinding().reason()).doesNotContain("late batch");

    sendStatus(
        FIRST,
        List.of(
            new WindowDefect(
                late, 0, Samples.WITNESS_MICROS, WindowDefect.Scope.ALL, Set.of(), true)));
    leader.advanceSeconds(1);

    assertThat(leader.getOnlyFinding().reason())
        .contains("late batch: emitter 0000000000000007, sequence 3-3");
  }

  /** The replay of a long log holds no running emitter's latest seal. */
  @ParameterizedTest
  @CsvSource({"0", "350000"})
  void orchestratorsEvidenceRetiresOnlyTheSilentEmittersThatItNames(long lagMillis)
      throws IOException {
    replayLagMillis = lagMillis;
    registerEmitter(1, "ended", 60);
    registerEmitter(2, "sealing", 60);
    registerEmitter(3, "isolated", 60);
    registerEmitter(4, "starting", 1);
    sendStatus(FIRST, List.of(), createProgress(2, 1, 20));
    sendStatus(SECOND, List.of());

    assertThat(
            leader
                .getService(EmitterRoster.class)
                .retireEndedEmitters(
                    Set.of(
                        EmitterStatus.formatId(1),
                        EmitterStatus.formatId(2),
                        EmitterStatus.formatId(4))))
        .containsExactly(EmitterStatus.formatId(1));
  }

  /** No late batch arrives, as when the emitter has dropped the events of that time. */
  @ParameterizedTest
  @CsvSource({"5, true, true", "5, false, true", "-5, true, false", "40, false, false"})
  void emitterThatReturnsMarksTheFindingsFromItsRetirement(
      int witnessSeconds, boolean provenBeforeReturn, boolean marked) throws IOException {
    registerEmitter(7, "isolated", 60);
    Witness witness = Samples.createAnomalyAt(1, leader.now.plusSeconds(witnessSeconds));
    leader.getService(EmitterRoster.class).retireEmitter("isolated");
    leader.advanceSeconds(30);
    if (provenBeforeReturn) {
      leader.replayWitness(witness, Samples.createConfirmed("a"));
      leader.advanceSeconds(1);
      assertThat(leader.getOnlyFinding().reason()).doesNotContain("still running");
    }

    registerEmitter(7, "isolated", 0);
    leader.startTerm();
    leader.advanceSeconds(20);
    if (!provenBeforeReturn) {
      leader.replayWitness(witness, Samples.createConfirmed("a"));
      leader.advanceSeconds(1);
    }

    assertThat(leader.getOnlyFinding().reason().contains("on isolated was retired at"))
        .isEqualTo(marked);
  }

  private void sendClusterTime(long clockMicros, EmitterProgress... emitters) throws IOException {
    leader
        .getService(CollectorRegistry.class)
        .sendHeartbeat(
            new CollectorHeartbeat(
                FIRST,
                0,
                -1,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                CollectorHealth.NORMAL,
                new CollectorStatus(
                    new CollectorStatus.Ingestion(1, 0, 0, 0, 0, 0, false, "", 0, null),
                    new CollectorStatus.Windows(0, 0, 0, List.of()),
                    List.of(emitters),
                    Map.of(),
                    List.of(),
                    List.of(),
                    false,
                    clockMicros,
                    List.of(),
                    null,
                    List.of())));
  }

  private ClusterMap reportLaterEpoch() throws IOException {
    var heartbeat =
        new CollectorHeartbeat(
            FIRST, 40, 0, List.of(), List.of(), List.of(), List.of(), CollectorHealth.NORMAL, null);
    return leader.getService(CollectorRegistry.class).sendHeartbeat(heartbeat).assignment().map();
  }

  private HeartbeatReply.Assignment sendStatus(
      Member member, List<WindowDefect> defects, EmitterProgress... emitters) throws IOException {
    CollectorStatus status =
        new CollectorStatus(
            new CollectorStatus.Ingestion(0, 0, 0, replayLagMillis, 0, 0, false, "", 0, 0L),
            new CollectorStatus.Windows(1, 100, 0, List.of()),
            List.of(emitters),
            acknowledgedByEmitter,
            defects,
            List.of(),
            false);
    return leader
        .getService(CollectorRegistry.class)
        .sendHeartbeat(
            new CollectorHeartbeat(
                member,
                0,
                -1,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                CollectorHealth.NORMAL,
                status))
        .assignment();
  }

  private void registerEmitter(long emitterId, String instanceId, int ageSeconds)
      throws IOException {
    var registration =
        new EmitterRegistration(
            new Origin(emitterId, Samples.SERVICE, instanceId, "build-1"),
            EpochMicros.of(leader.now.minusSeconds(ageSeconds)),
            "");
    leader
        .getService(CollectorRegistry.class)
        .sendHeartbeat(
            new CollectorHeartbeat(
                FIRST,
                0,
                -1,
                List.of(registration),
                List.of(),
                List.of(),
                List.of(),
                CollectorHealth.NORMAL,
                null));
  }

  private EmitterProgress createProgress(long emitterId, long sequence, long acknowledged) {
    return new EmitterProgress(
        emitterId,
        sequence,
        EpochMicros.of(leader.now),
        new EmitterLedger(acknowledged + 6, acknowledged, 1, 2, 3, 4),
        acknowledged - 10,
        List.of(),
        List.of(),
        List.of());
  }

  private static Member createCollector(String id, long incarnation) {
    return new Member(id, incarnation, Set.of(Role.COLLECTOR), id, "http://" + id, id + ":7450");
  }
}
