package io.raceproof.controller.leader;

import static io.raceproof.controller.leader.Samples.createAnomaly;
import static io.raceproof.controller.leader.Samples.createAssessment;
import static io.raceproof.controller.leader.Samples.createOutcome;
import static io.raceproof.controller.leader.StateDeterminismTest.writeSnapshot;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.DecisionStore;
import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingQuery;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.ProofKind;
import io.raceproof.protocol.finding.Reporting;
import io.raceproof.protocol.finding.Verdict;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class Format4UpgradeTest {
  private TestLeader leader;

  @BeforeEach
  void startFormat3() throws IOException {
    leader = TestLeader.createVersion3();
    leader.reportWorker(TestLeader.WORKER, 1);
  }

  @Test
  void format3NamesNothingThatItsReleaseRejects() throws IOException {
    leader.replayWitness(createAnomaly(1), createOutcome("overdrawn", ProofKind.OVERSELL));

    assertThat(writeSnapshot(leader.state)).startsWith(3);
    assertThat(new String(writeSnapshot(leader.state), UTF_8)).doesNotContain("overdrawn");
    assertThat(leader.getStatus().findings()).doesNotContainKey(FindingState.ANOMALY);
    assertThat(
            leader
                .getService(FindingStore.class)
                .listFindings(FindingQuery.ofState(null))
                .stateCounts())
        .doesNotContainKey(FindingState.ANOMALY);
    String outcomeId = leader.getOnlyFinding().outcomeId();
    assertThatThrownBy(
            () -> leader.getService(DecisionStore.class).decideOutcome(outcomeId, Decision.BUG, ""))
        .hasMessageContaining("format 4");
  }

  @Test
  void anomalyDuringTheUpgradeIsNeitherReportedNorLost() throws IOException {
    leader.submitWitness(createAnomaly(1));
    ReplayJob job = leader.leaseJob();
    Verdict proven = createOutcome("overdrawn", ProofKind.OVERSELL);
    assertThat(job.restrictVerdict(proven, Reporting.DEFAULT)).isSameAs(proven);
    upgradeFormat();
    leader.completeJob(job, job.restrictVerdict(createOutcome("overdrawn"), Reporting.DEFAULT));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.INCONCLUSIVE);

    leader.advanceSeconds(1);
    ReplayJob retry = leader.leaseJob();
    leader.completeJob(retry, retry.restrictVerdict(createOutcome("overdrawn"), Reporting.DEFAULT));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.ANOMALY);
  }

  @Test
  void upgradeReplaysEachInconclusiveCandidateOnceAndKeepsReports() throws IOException {
    leader.replayWitness(createAnomaly(1), Samples.createLowProof("likes:1"));
    leader.replayWitness(
        createAnomaly(2), new Verdict.Inconclusive("is the limit soft?", "declare it"));
    leader.replayWitness(
        createAnomaly(3), new Verdict.Inconclusive("the start failed", "repair it"));
    leader.advanceSeconds(1);
    assertThat(leader.leaseJob()).isNull();

    upgradeFormat();
    leader.advanceSeconds(1);
    for (ReplayJob job : List.of(leader.leaseJob(), leader.leaseJob())) {
      leader.completeJob(
          job,
          job.decodeCandidate().witness().signature().patternId() == 2
              ? createOutcome("limit", "stock:1", createAssessment("overdrawn", 1, false))
              : new Verdict.Inconclusive("the start failed", "repair it"));
    }
    leader.advanceSeconds(1);
    assertThat(leader.leaseJob()).isNull();
    assertThat(leader.listFindings())
        .extracting(Finding::state)
        .containsExactly(FindingState.CONFIRMED, FindingState.ANOMALY, FindingState.INCONCLUSIVE);
  }

  @Test
  void earlierReportStaysAReportAndIsNotAnnouncedAgain() throws IOException {
    leader.replayWitness(createAnomaly(1), Samples.createConfirmed("lookup"));
    leader.deliverPosts();
    upgradeFormat();
    leader.configuration =
        new Configuration(Map.of(), Declarations.NONE, List.of(), Reporting.DECLARED, Map.of());

    leader.replayWitness(createAnomaly(1), createOutcome("overdrawn"));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
    leader.replayWitness(createAnomaly(1), createOutcome("overdrawn", ProofKind.INVARIANT));
    assertThat(leader.listPosts()).isEmpty();
  }

  @Test
  void acceptedEarlierReportStaysAcceptedWhenItsRaceRecurs() throws IOException {
    leader.replayWitness(createAnomaly(1), Samples.createConfirmed("lookup"));
    upgradeFormat();
    leader
        .getService(DecisionStore.class)
        .decideOutcome(leader.getOnlyFinding().outcomeId(), Decision.ACCEPTABLE, "");

    leader.replayWitness(createAnomaly(1), createOutcome("overdrawn", ProofKind.OVERSELL));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.BENIGN);

    leader.replayWitness(
        createAnomaly(2),
        createOutcome(
            "lookup", "seats:7", createAssessment("other", 1, false, ProofKind.OVERSELL)));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
  }

  private void upgradeFormat() throws IOException {
    leader.submitCommand(new StateCommand.UpgradeFormat().encode());
  }
}
