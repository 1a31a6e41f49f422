package io.raceproof.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.DecisionStore;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.OutcomeKey;
import io.raceproof.protocol.finding.ProofKind;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutcomeTargetTest {
  private final TestLeader leader = new TestLeader();

  @Test
  void decisionAboutOneThirdPartyDoesNotCoverAnother() throws IOException {
    replayDuplicate("points:443");
    acceptFinding();
    replayDuplicate("points:443");
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.BENIGN);

    replayDuplicate("cards:443");

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
  }

  @Test
  void decisionOfFormat4StillAppliesAndItsReportGainsTheTarget() throws IOException {
    leader.state.resetState();
    leader.submitCommand(new StateCommand.UpgradeFormat(4, 0).encode());
    replayDuplicate("points:443");
    assertThat(leader.getOnlyFinding().assessment().outcomeKey().targets()).isEmpty();
    acceptFinding();
    leader.submitCommand(new StateCommand.UpgradeFormat().encode());

    replayDuplicate("points:443");

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.BENIGN);
    assertThat(leader.state.getReports().listReports())
        .flatMap(report -> report.getProof().getOutcomeKey().targets())
        .containsExactly("points:443");
    assertThat(leader.state.getReports().listReports()).hasSize(1);
  }

  @Test
  void decisionWithAKeyTargetDoesNotCoverAnOutcomeWithoutOne() throws IOException {
    replayDuplicate(OutcomeKey.KEY_TARGET_PREFIX + "order:gift:*");
    acceptFinding();

    replayDuplicate();

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
  }

  @Test
  void decisionWithoutATargetCoversAnOutcomeWithAKeyTarget() throws IOException {
    replayDuplicate();
    acceptFinding();

    replayDuplicate(OutcomeKey.KEY_TARGET_PREFIX + "order:gift:*");

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.BENIGN);
    assertThat(leader.state.getReports().listReports()).hasSize(1);
  }

  private void replayDuplicate(String... targets) throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
    leader.replayWitness(
        Samples.createAnomaly(1),
        Samples.createDuplicateEffect(
            Samples.createAssessment("twice", 1, false, ProofKind.DUPLICATE_EFFECT)
                .withOutcomeKey(
                    new OutcomeKey(
                        "twice", "order:*", "POST /charges", List.of(), List.of(targets)))));
  }

  private void acceptFinding() throws IOException {
    leader
        .getService(DecisionStore.class)
        .decideOutcome(leader.getOnlyFinding().outcomeId(), Decision.ACCEPTABLE, "");
  }
}
