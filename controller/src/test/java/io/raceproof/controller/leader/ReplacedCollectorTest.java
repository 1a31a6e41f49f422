package io.raceproof.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.CollectorHealth;
import io.raceproof.protocol.cluster.CollectorHeartbeat;
import io.raceproof.protocol.cluster.CollectorRegistry;
import io.raceproof.protocol.cluster.EmitterRegistration;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.NodeDirectory;
import io.raceproof.protocol.cluster.NodeRegistry;
import io.raceproof.protocol.cluster.NodeReport;
import io.raceproof.protocol.cluster.ReaderRegistry;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.ProofKind;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.status.NodeStatus;
import io.raceproof.testsupport.KnownBug;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first letter of a collector's id is its zone. */
class ReplacedCollectorTest {
  private final TestLeader leader = new TestLeader();
  private final Map<String, Long> knownEpochs = new HashMap<>();
  private String unrepairedId = "";

  @BeforeEach
  void startCollectors() throws IOException {
    runCollectors("a1", "a2", "b1", "b2", "c1", "c2");
  }

  @Test
  void collectorStopsCountingOnceAllOthersHaveRepairedItsExamples() throws IOException {
    unrepairedId = "c2";
    runCollectors("a2", "b1", "b2", "c1", "c2");
    assertThat(listHolderIds()).contains("a1");

    unrepairedId = "";
    runCollectors("a2", "b1", "b2", "c1", "c2");
    leader.startTerm();

    assertThat(listHolderIds()).containsExactly("a2", "b1", "b2", "c1", "c2");
    assertThat(leader.getStatus().findNode("a1")).isPresent();
  }

  @Test
  void zoneThatIsLostAfterACollectorIsReplacedToo() throws IOException {
    runCollectors("a2", "b1", "b2", "c1", "c2");
    runCollectors("a2", "b1", "b2");

    assertThat(listHolderIds()).containsExactly("a2", "b1", "b2");
  }

  @Test
  void collectorsOfTwoZonesThatFailTogetherKeepCounting() throws IOException {
    runCollectors("a2", "b2", "c1", "c2");

    assertThat(listHolderIds()).contains("a1", "b1");
  }

  @Test
  void restartedCollectorCountsAgain() throws IOException {
    runCollectors("a2", "b1", "b2", "c1", "c2");
    knownEpochs.remove("a1");
    runCollectors("a1", "a2", "b1", "b2", "c1", "c2");

    assertThat(listHolderIds()).contains("a1");
  }

  @Test
  void proofThatLackedExamplesIsReplayedOnceTheirHoldersReturn() throws IOException {
    Assessment proven =
        Samples.createAssessment("lost", 200, /* likely= */ true, ProofKind.LOST_WRITE);
    runCollectors("a2", "b2", "c1", "c2");
    leader.replayWitness(
        Samples.createAnomaly(1),
        Samples.createOutcome(
            "lookup", "stock:7", proven.markUnwitnessed(Assessment.ABSENT_READERS_REASON)));
    runCollectors("a2", "b2", "c1", "c2");
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.ANOMALY);
    assertThat(leader.leaseJob()).isNull();

    knownEpochs.remove("a1");
    runCollectors("a1", "a2", "b2", "c1", "c2");
    leader.completeJob(leader.leaseJob(), Samples.createOutcome("lookup", "stock:7", proven));

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
  }

  @Test
  void proofIsReplayedAfterASecondAbsenceToo() throws IOException {
    Assessment proven =
        Samples.createAssessment("lost", 200, /* likely= */ true, ProofKind.LOST_WRITE);
    Verdict unwitnessed =
        Samples.createOutcome(
            "lookup", "stock:7", proven.markUnwitnessed(Assessment.ABSENT_READERS_REASON));
    leader.replayWitness(Samples.createAnomaly(1), unwitnessed);
    leader.advanceSeconds(1);
    leader.completeJob(leader.leaseJob(), unwitnessed);
    runCollectors("a1", "a2", "b1", "b2", "c1", "c2");
    assertThat(leader.leaseJob()).isNull();

    for (int count = 0; count < 4; count++) {
      runCollectors("a1", "a2", "b1", "b2", "c1", "c2");
    }
    leader.completeJob(leader.leaseJob(), Samples.createOutcome("lookup", "stock:7", proven));

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
  }

  @Test
  void recheckWaitsForTheCollectorsThatMayKnowARepair() throws IOException {
    leader.replayWitness(
        Samples.createAnomalyAt(1, leader.now),
        Samples.createOutcome("lost", ProofKind.LOST_WRITE));
    for (String id : listHolderIds()) {
      leader
          .getService(ReaderRegistry.class)
          .reportReaderSites(id, new ReaderRegistry.SitePage(List.of(), 0, 0));
    }

    for (int count = 0; count < 4; count++) {
      runCollectors("a2", "b2", "c1", "c2");
    }

    assertThat(leader.state.getReports().listReports())
        .singleElement()
        .matches(report -> report.findRecheck().isPresent());
  }

  @ParameterizedTest
  @CsvSource({"gone, host, true", "gone, another-host, false", "a2, host, false"})
  void refusalCountsIfTheProbersAreGoneAndTheHostHasAnswered(
      String proberId, String answeringHost, boolean expected) throws IOException {
    leader.submitCommand(
        new StateCommand.UpdateRoster(
                List.of(
                    new EmitterRegistration(new Origin(1, "shop", "old", ""), 0, "host:1"),
                    new EmitterRegistration(
                        new Origin(2, "shop", "new", ""), 0, answeringHost + ":2")),
                List.of(),
                List.of(
                    new StateCommand.ProbeAnswer(1, proberId),
                    new StateCommand.ProbeAnswer(2, "a1")),
                List.of())
            .encode());

    assertThat(
            new ProbeAssignment(leader.state, "a1")
                .listProbes().stream()
                    .anyMatch(probe -> probe.target().emitterId() == 1 && probe.answered()))
        .isEqualTo(expected);
  }

  @Test
  @KnownBug("restored-emitters")
  void restoredEmitterWhoseHostIsGoneStopsBlockingReports() throws IOException {
    var registration =
        new EmitterRegistration(new Origin(1, "shop", "old", ""), 0, "deleted-pod:1");
    leader.submitCommand(
        new StateCommand.UpdateRoster(
                List.of(registration),
                List.of(),
                List.of(new StateCommand.ProbeAnswer(1, "gone")),
                List.of())
            .encode());
    leader.startTerm();

    for (int count = 0; count < 12; count++) {
      runCollectors("a1", "a2", "b1", "b2", "c1", "c2");
    }

    assertThat(leader.state.getRoster().listEntries())
        .noneMatch(entry -> entry.retirement() == null);
  }

  private List<String> listHolderIds() throws IOException {
    return leader.getService(NodeDirectory.class).listNodes().stream()
        .filter(node -> node.roles().contains(Role.COLLECTOR))
        .map(NodeStatus::id)
        .toList();
  }

  private void runCollectors(String... ids) throws IOException {
    for (int second = 0; second < 25; second++) {
      for (String id : ids) {
        Member member =
            new Member(
                id,
                id.hashCode(),
                Set.of(Role.COLLECTOR),
                Member.formatFailureDomain(id.substring(0, 1), id),
                "http://" + id,
                id + ":1");
        var heartbeat =
            new CollectorHeartbeat(
                member,
                knownEpochs.getOrDefault(id, 0L),
                0,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                CollectorHealth.NORMAL,
                null);
        var assignment =
            leader.getService(CollectorRegistry.class).sendHeartbeat(heartbeat).assignment();
        long epoch = assignment == null ? heartbeat.mapEpoch() : assignment.map().epoch();
        knownEpochs.put(id, epoch);
        leader
            .getService(NodeRegistry.class)
            .reportNode(
                new NodeReport(
                    member,
                    1,
                    null,
                    /* configurationInvalid= */ false,
                    /* diskFailing= */ false,
                    0,
                    id.equals(unrepairedId) ? 0 : epoch));
      }
      leader.reportWorker(TestLeader.WORKER, 1);
      leader.advanceSeconds(1);
    }
  }
}
