package io.raceproof.controller.leader;

import static io.raceproof.controller.leader.Samples.createAnomaly;
import static io.raceproof.controller.leader.Samples.createAssessment;
import static io.raceproof.controller.leader.Samples.createOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.config.Suppression;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingKind;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.ProofKind;
import io.raceproof.protocol.finding.Reporting;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Witness;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AnomalyTest {
  private final TestLeader leader = new TestLeader();
  private final FindingStore store = leader.getService(FindingStore.class);

  @BeforeEach
  void startWorker() throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
  }

  @Test
  void fixedAnomalyIsNotListedAmongTheReports() throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
    leader.replayWitness(createAnomaly(1), createOutcome("overdrawn"));
    leader.reportWorker(TestLeader.WORKER, 2);
    leader.advanceSeconds(1);
    leader.completeJob(leader.leaseJob(), Samples.REFUTED);

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.FIXED);
    assertThat(leader.getOnlyFinding().getKind()).isEqualTo(FindingKind.ANOMALY);
  }

  @Test
  void anomalyHasABundleAndNeverNotifies() throws IOException {
    leader.replayWitness(createAnomaly(1), createOutcome("overdrawn"));
    leader.replayWitness(createAnomaly(2), createOutcome("overdrawn"));

    Finding finding = leader.getOnlyFinding();
    assertThat(finding.state()).isEqualTo(FindingState.ANOMALY);
    assertThat(finding.confirmedAt()).isNull();
    assertThat(finding.reportedUnder()).isEmpty();
    assertThat(finding.reason()).doesNotContain("bug", "harm");
    assertThat(store.getBundle(finding.id()).proof().assessment())
        .isEqualTo(finding.assessment())
        .isNotNull();
    assertThat(leader.listPosts()).isEmpty();
    assertThat(leader.getStatus().findings())
        .containsEntry(FindingState.ANOMALY, 1)
        .containsEntry(FindingState.CONFIRMED, 0);
  }

  @Test
  void reportsComeFirstAndAnomaliesAreRanked() throws IOException {
    leader.replayWitness(
        createAnomaly(1), createOutcome("a", "middle:1", createAssessment("a", 5, false)));
    leader.replayWitness(
        createAnomaly(2), createOutcome("b", "top:1", createAssessment("b", 9, false)));
    leader.replayWitness(
        createAnomaly(3),
        createOutcome("c", "report:1", createAssessment("c", 0, false, ProofKind.OVERSELL)));
    leader.replayWitness(
        createAnomaly(4), createOutcome("d", "last:1", createAssessment("d", -1, false)));

    assertThat(leader.listFindings())
        .flatExtracting(Finding::resources)
        .containsExactly("report:1", "top:1", "middle:1", "last:1");
  }

  @Test
  void settingChangesTheStateWithoutAReplay() throws IOException {
    leader.replayWitness(
        createAnomaly(1),
        createOutcome("a", "a:1", createAssessment("a", 3, false, ProofKind.INVARIANT)));
    leader.replayWitness(
        createAnomaly(2),
        createOutcome("b", "b:1", createAssessment("b", 2, false, ProofKind.LOST_WRITE)));
    leader.replayWitness(
        createAnomaly(3), createOutcome("c", "c:1", createAssessment("c", 1, true)));

    for (Reporting reporting : Reporting.values()) {
      leader.configuration =
          new Configuration(Map.of(), Declarations.NONE, List.of(), reporting, Map.of());
      leader.advanceSeconds(1);
      assertThat(leader.listPosts())
          .flatExtracting(Finding::resources)
          .containsExactlyInAnyOrderElementsOf(
              List.of("a:1", "b:1", "c:1")
                  .subList(0, List.of(Reporting.values()).indexOf(reporting) + 1));
      assertThat(leader.listFindings())
          .hasSize(3)
          .allMatch(
              finding ->
                  finding.reportedUnder().contains(reporting)
                      == (finding.state() == FindingState.CONFIRMED));
    }
    assertThat(leader.leaseJob()).isNull();
  }

  @Test
  void laterWitnessPromotesAnAnomalyAndNoneDemotesAReport() throws IOException {
    Assessment witnessed = createAssessment("overdrawn", 1, false, ProofKind.OVERSELL);
    Verdict predicted =
        createOutcome("lookup", "stock:7", witnessed.markUnwitnessed("it ran serially"));
    Verdict proven = createOutcome("lookup", "stock:7", witnessed);
    leader.replayWitness(createAnomaly(1), predicted);
    assertThat(leader.getOnlyFinding().reason()).contains("it ran serially");

    leader.now = leader.now.plusSeconds(10);
    leader.reportWorker(TestLeader.WORKER, 1);
    Witness later = createAnomaly(1);
    assertThat(leader.offerWitness(later).accepted()).isTrue();
    leader.submitWitness(later);
    ReplayJob job = leader.leaseJob();
    assertThat(job.reportedProofs())
        .contains(hashProof(predicted))
        .doesNotContain(hashProof(proven), hashProof(createOutcome("other")));
    leader.completeJob(job, proven);
    assertThat(leader.getOnlyFinding().confirmedAt()).isEqualTo(leader.now);

    leader.replayWitness(createAnomaly(2), predicted);
    assertThat(leader.listPosts())
        .singleElement()
        .extracting(Finding::assessment)
        .isEqualTo(witnessed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterWitnessPassesABacklogOnlyIfItMayCompleteAProof(boolean proven) throws IOException {
    leader.replayWitness(
        createAnomaly(1),
        createOutcome(
            "lookup",
            "stock:7",
            (proven
                    ? createAssessment("stale", 1, false, ProofKind.STALE_FOR_GOOD)
                    : createAssessment("stale", 1, false))
                .markUnwitnessed("it ran serially")));
    int backlogCount = 40;
    for (int index = 0; index < backlogCount; index++) {
      leader.submitWitness(
          Samples.moveWitness(Samples.createWitness(100 + index, 1, Anomaly.NONE), leader.now));
    }
    leader.now = leader.now.plusSeconds(10);
    leader.reportWorker(TestLeader.WORKER, 1);

    Witness later = createAnomaly(1);
    assertThat(leader.offerWitness(later).accepted()).isEqualTo(proven);
    leader.submitWitness(later);
    int leaseCount = 1;
    for (ReplayJob job = leader.leaseJob();
        !job.decodeCandidate().witness().equals(later);
        job = leader.leaseJob()) {
      leader.completeJob(job, Samples.REFUTED);
      leaseCount++;
    }
    assertThat(leaseCount < backlogCount / 2).isEqualTo(proven);
  }

  @Test
  void samplesOfAnAnomalyBecomeRare() throws IOException {
    int replayCount = 0;
    for (int elapsedSeconds = 0; elapsedSeconds < 3600; elapsedSeconds += 10) {
      leader.now = leader.now.plusSeconds(10);
      leader.reportWorker(TestLeader.WORKER, 1);
      Witness witness = Samples.createAnomalyAt(1, leader.now);
      if (leader.offerWitness(witness).accepted()) {
        leader.replayWitness(witness, createOutcome("overdrawn"));
        replayCount++;
      }
    }
    assertThat(replayCount).isBetween(5, 12);
  }

  @Test
  void newDeclarationRaisesOrWithdrawsAnAnomaly() throws IOException {
    leader.replayWitness(
        createAnomaly(1), createOutcome("a", "a:1", createAssessment("a", 1, false)));
    changeSettings();
    leader.completeJob(leader.leaseJob(), new Verdict.Benign("a job repairs it"));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.BENIGN);

    changeSettings();
    leader.completeJob(
        leader.leaseJob(),
        createOutcome("a", "a:1", createAssessment("a_invariant", 1, false, ProofKind.INVARIANT)));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
  }

  @Test
  void proofReplacesTheAnomalyOfItsOwnWitness() throws IOException {
    leader.replayWitness(
        createAnomaly(1), createOutcome("a", "a:1", createAssessment("call", 1, false)));
    changeSettings();
    leader.completeJob(
        leader.leaseJob(),
        createOutcome("a", "a:1", createAssessment("effect", 1, true, ProofKind.DUPLICATE_EFFECT)));

    assertThat(store.getFinding(leader.getOnlyFinding().id()).variants())
        .noneMatch(variant -> variant.state() == FindingState.ANOMALY);
  }

  @Test
  void benignRetryWithdrawsEveryOutcomeOfItsSignature() throws IOException {
    leader.replayWitness(createAnomaly(1), createOutcome("first"));
    leader.replayWitness(createAnomaly(1), createOutcome("second"));
    changeSettings();
    for (ReplayJob job = leader.leaseJob(); job != null; job = leader.leaseJob()) {
      leader.completeJob(job, new Verdict.Benign("a job repairs it"));
    }
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.BENIGN);
  }

  @Test
  void newBuildFixesAnAnomaly() throws IOException {
    leader.replayWitness(createAnomaly(1), createOutcome("overdrawn"));
    leader.reportWorker(TestLeader.WORKER, 2);
    leader.advanceSeconds(1);
    ReplayJob rerun = leader.leaseJob();
    assertThat(rerun.bundle().finding().state()).isEqualTo(FindingState.ANOMALY);
    leader.completeJob(rerun, Samples.REFUTED);
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.FIXED);
  }

  @Test
  void rerunWithAnotherAnomalyDoesNotReproduceAReport() throws IOException {
    leader.replayWitness(createAnomaly(1), createOutcome("overdrawn", ProofKind.OVERSELL));
    var bundle = store.getBundle(leader.getOnlyFinding().id());

    assertThat(isRepeatedBy(bundle.proof(), createOutcome("both_refused"))).isFalse();
    assertThat(isRepeatedBy(bundle.proof(), createOutcome("overdrawn"))).isTrue();
    assertThat(isRepeatedBy(bundle.proof(), createOutcome("overwritten", ProofKind.LOST_WRITE)))
        .isTrue();
  }

  private static boolean isRepeatedBy(Proof stored, Verdict rerun) {
    Proof found = ((Verdict.Reproduced) rerun).proof();
    return stored.isRepeatedBy(found.diagnosis(), found.assessment());
  }

  @Test
  void suppressedReportDoesNotHideAnAnomalyOnAnotherKey() throws IOException {
    leader.configuration =
        new Configuration(
            Map.of(),
            Declarations.NONE,
            List.of(new Suppression(new Glob("views:*"), "approximate", null)));
    leader.replayWitness(
        createAnomaly(1),
        createOutcome(
            "lookup", "views:1", createAssessment("lost", 1, false, ProofKind.LOST_WRITE)));
    leader.replayWitness(
        createAnomaly(2), createOutcome("lookup", "views:2", createAssessment("late", 9, false)));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.SUPPRESSED);

    leader.replayWitness(createAnomaly(3), createOutcome("overdrawn"));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.ANOMALY);
    assertThat(leader.getOnlyFinding().resources()).startsWith("stock:7");
  }

  @Test
  void proofThatTheCheckerDroppedIsCounted() throws IOException {
    Assessment claimed = createAssessment("a", 1, false, ProofKind.OVERSELL);
    leader.replayWitness(
        createAnomaly(1), createOutcome("a", "a:1", claimed.dropProofs(claimed.proofs())));

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.ANOMALY);
    assertThat(leader.getStatus().replayQueue().rejectedProofs()).isEqualTo(1);
  }

  private void changeSettings() throws IOException {
    leader.settingsFingerprint++;
    leader.reportWorker(TestLeader.WORKER, 1);
    leader.advanceSeconds(1);
  }

  private static long hashProof(Verdict verdict) {
    return ((Verdict.Reproduced) verdict).proof().hashFinding();
  }
}
