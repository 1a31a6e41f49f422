package io.raceproof.controller.leader;

import static io.raceproof.controller.leader.Samples.createAnomaly;
import static io.raceproof.controller.leader.Samples.createAssessment;
import static io.raceproof.controller.leader.Samples.createOutcome;
import static io.raceproof.controller.leader.StateDeterminismTest.writeSnapshot;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.DecisionStore;
import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.OutcomeDecision;
import io.raceproof.protocol.finding.ProofKind;
import io.raceproof.protocol.finding.Reporting;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DecisionTest {
  private final TestLeader leader = new TestLeader();
  private final FindingStore store = leader.getService(FindingStore.class);
  private final DecisionStore decisions = leader.getService(DecisionStore.class);
  private String outcomeId;

  @BeforeEach
  void addAnomaly() throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
    leader.replayWitness(createAnomaly(1), createOutcome("overdrawn"));
    outcomeId = leader.getOnlyFinding().outcomeId();
  }

  @Test
  void bugMakesAReportThatIsAnnouncedOnce() throws IOException {
    leader.now = leader.now.plusSeconds(2);
    decisions.decideOutcome(outcomeId, Decision.BUG, "the limit is hard");

    Finding report = leader.getOnlyFinding();
    assertThat(leader.listPosts()).containsExactly(report);
    assertThat(report.confirmedAt()).isEqualTo(leader.now);
    assertThat(report.reason()).contains("the limit is hard");
    leader.deliverPosts();
    decisions.decideOutcome(outcomeId, Decision.UNDECIDED, "");
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.ANOMALY);
    assertThat(decisions.listDecisions()).isEmpty();
    decisions.decideOutcome(outcomeId, Decision.BUG, "");
    leader.replayWitness(createAnomaly(2), createOutcome("overdrawn", ProofKind.OVERSELL));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
    assertThat(leader.listPosts()).isEmpty();
  }

  @Test
  void acceptedOutcomeDoesNotHideAnotherOfTheSameCode() throws IOException {
    decisions.decideOutcome(outcomeId, Decision.ACCEPTABLE, "");
    leader.replayWitness(createAnomaly(1), createOutcome("overdrawn", ProofKind.OVERSELL));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.BENIGN);
    assertThat(leader.listPosts()).isEmpty();

    leader.now = leader.now.plusSeconds(60);
    leader.reportWorker(TestLeader.WORKER, 1);
    assertThat(leader.offerWitness(createAnomaly(1)).accepted()).isTrue();
    leader.replayWitness(createAnomaly(1), createOutcome("charged_twice"));
    decisions.decideOutcome(outcomeId, Decision.ACCEPTABLE, "a repeated request");

    Finding finding = leader.getOnlyFinding();
    assertThat(finding.state()).isEqualTo(FindingState.ANOMALY);
    assertThat(finding.assessment().question()).contains("charged_twice");
    assertThat(store.getFinding(finding.id()).variants())
        .extracting(Finding::state)
        .containsExactly(FindingState.BENIGN, FindingState.ANOMALY);
  }

  @Test
  void decisionOutlivesItsFindingAndAppliesToMovedCode() throws IOException {
    decisions.decideOutcome(outcomeId, Decision.ACCEPTABLE, "");
    leader.submitCommand(
        new StateCommand.DeleteFinding(leader.getOnlyFinding().id(), null, null).encode());
    assertThat(leader.listFindings()).isEmpty();

    leader.replayWitness(
        createAnomaly(2),
        createOutcome("renamed method", "stock:9", createAssessment("overdrawn", 1, true)));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.BENIGN);
  }

  @Test
  void decisionIsInTheLogAndInTheSnapshot() throws IOException {
    decisions.decideOutcome(outcomeId, Decision.BUG, "the limit is hard");

    TestLeader fromLog = TestLeader.createVersion2();
    for (byte[] entry : leader.log) {
      fromLog.submitCommand(entry);
    }
    TestLeader fromSnapshot = TestLeader.createVersion2();
    fromSnapshot.state.readSnapshot(new ByteArrayInputStream(writeSnapshot(leader.state)));
    for (TestLeader replica : List.of(fromLog, fromSnapshot)) {
      assertThat(replica.listFindings()).isEqualTo(leader.listFindings());
      assertThat(writeSnapshot(replica.state)).isEqualTo(writeSnapshot(leader.state));
    }
  }

  @Test
  void configurationOverridesAStoredDecision() throws IOException {
    decisions.decideOutcome(outcomeId, Decision.BUG, "");
    var configured =
        new OutcomeDecision(
            leader.getOnlyFinding().assessment().outcomeKey(), Decision.ACCEPTABLE, "soft", null);
    leader.configuration =
        new Configuration(
            Map.of(),
            Declarations.NONE,
            List.of(),
            Reporting.DEFAULT,
            Map.of(outcomeId, configured));

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.BENIGN);
    assertThat(decisions.listDecisions()).containsExactly(configured);
    assertThatThrownBy(() -> decisions.decideOutcome(outcomeId, Decision.UNDECIDED, ""))
        .hasMessageContaining("`decisions:`");
  }

  @Test
  void acceptedReportOfAnEarlierReleaseHidesNoAssessedOutcome() throws IOException {
    leader.replayWitness(createAnomaly(1), Samples.createConfirmed("lookup"));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);

    decisions.decideOutcome(leader.getOnlyFinding().outcomeId(), Decision.ACCEPTABLE, "");
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.ANOMALY);
  }

  @Test
  void badDecisionChangesNothing() throws IOException {
    assertThatThrownBy(() -> decisions.decideOutcome("oc-1", Decision.BUG, ""))
        .isInstanceOf(NoSuchElementException.class);
    assertThatThrownBy(() -> decisions.decideOutcome(outcomeId, Decision.BUG, "x".repeat(1001)))
        .hasMessageContaining("the limit is 1000");
    assertThat(decisions.listDecisions()).isEmpty();
  }
}
