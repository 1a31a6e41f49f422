package io.raceproof.controller.leader;

import static io.raceproof.controller.leader.Samples.createAnomaly;
import static io.raceproof.controller.leader.Samples.createOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.DecisionStore;
import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Verdict;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job's recorded example predates the race, and so does not reach the key that it repairs. */
class UntestedRepairTest {
  private static final Verdict LASTING = createOutcome("drift");
  private static final Verdict UNTESTED = createOutcome("drift_untested_repair");
  private static final Verdict REPAIRED = new Verdict.Benign("a job repairs it");

  private final TestLeader leader = new TestLeader();
  private final FindingStore store = leader.getService(FindingStore.class);

  @BeforeEach
  void addWorker() throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
  }

  @Test
  void repairedBugIsReportedAgainOnlyWithoutItsJob() throws IOException {
    decideLastingOutcome(Decision.BUG);
    leader.reportWorker(TestLeader.WORKER, 2);
    leader.advanceSeconds(1);
    leader.completeJob(leader.leaseJob(), REPAIRED);
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.BENIGN);

    leader.replayWitness(createAnomaly(2), UNTESTED);
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.ANOMALY);
    assertThat(leader.listPosts()).isEmpty();

    leader.replayWitness(createAnomaly(3), LASTING);
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
  }

  @ParameterizedTest
  @CsvSource({"BUG, CONFIRMED", "ACCEPTABLE, BENIGN"})
  void earlierDecisionCoversTheOutcomeBesideAnUntestedJob(Decision decision, FindingState expected)
      throws IOException {
    String outcomeId = decideLastingOutcome(decision);
    leader.replayWitness(createAnomaly(2), UNTESTED);

    assertThat(store.getFinding(leader.getOnlyFinding().id()).variants())
        .hasSize(2)
        .allMatch(variant -> variant.state() == expected)
        .extracting(Finding::outcomeId)
        .containsOnly(outcomeId);
  }

  @ParameterizedTest
  @CsvSource({"true, BENIGN", "false, ANOMALY"})
  void anomalyIsReplayedOnceWhenItsJobHasALaterExample(boolean repairs, FindingState expected)
      throws IOException {
    leader.replayWitness(createAnomaly(1), UNTESTED);
    advanceWithWorker(180);
    assertThat(leader.leaseJob()).isNull();

    advanceWithWorker(20);
    leader.completeJob(leader.leaseJob(), repairs ? REPAIRED : UNTESTED);
    advanceWithWorker(200);

    assertThat(leader.leaseJob()).isNull();
    assertThat(leader.getOnlyFinding().state()).isEqualTo(expected);
  }

  private String decideLastingOutcome(Decision decision) throws IOException {
    leader.replayWitness(createAnomaly(1), LASTING);
    String outcomeId = leader.getOnlyFinding().outcomeId();
    leader.getService(DecisionStore.class).decideOutcome(outcomeId, decision, "");
    return outcomeId;
  }

  private void advanceWithWorker(int seconds) throws IOException {
    leader.now = leader.now.plusSeconds(seconds);
    leader.reportWorker(TestLeader.WORKER, 1);
    leader.advanceSeconds(1);
  }
}
