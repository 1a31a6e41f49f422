package io.raceproof.controller.leader;

import static io.raceproof.controller.leader.Samples.REFUTED;
import static io.raceproof.controller.leader.Samples.createAnomaly;
import static io.raceproof.controller.leader.Samples.createConfirmed;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.config.Suppression;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.OutcomeKey;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.ProofCondition;
import io.raceproof.protocol.finding.ProofKind;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Witness;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FindingLifecycleTest {
  private TestLeader leader;

  @BeforeEach
  void startLeader() throws IOException {
    leader = new TestLeader();
    leader.reportWorker(TestLeader.WORKER, 1);
  }

  @Test
  void proofsAreOneReportOnlyIfAllShareARootCause() throws IOException {
    leader.replayWitness(createAnomaly(1), createConfirmed("a", "b"));
    leader.replayWitness(createAnomaly(2), createConfirmed("b", "c"));
    String id = leader.getOnlyFinding().id();

    leader.replayWitness(createAnomaly(3), createConfirmed("a"));
    leader.replayWitness(createAnomaly(4), createConfirmed("c"));
    leader.replayWitness(createAnomaly(5), createConfirmed("a", "c"));

    assertThat(leader.listFindings())
        .extracting(Finding::id)
        .hasSize(3)
        .doesNotHaveDuplicates()
        .contains(id);
  }

  @Test
  void reportKeepsABundleForEachPairOfEndpointsAndHasTheHighestSeverity() throws IOException {
    FindingStore store = leader.getService(FindingStore.class);
    List<Witness> witnesses = List.of(createAnomaly(1), createAnomaly(2), createAnomaly(3));
    leader.replayWitness(witnesses.get(0), Samples.createVariant(Severity.LOW, "cancel"));
    leader.deliverPosts();
    leader.replayWitness(witnesses.get(1), Samples.createVariant(Severity.HIGH, "charge"));
    assertThat(leader.listPosts()).hasSize(1);
    leader.deliverPosts();
    leader.replayWitness(witnesses.get(2), Samples.createVariant(Severity.HIGH, "refund"));
    leader.replayWitness(createAnomaly(4), Samples.createVariant(Severity.HIGH, "refund"));

    Finding report = leader.getOnlyFinding();
    assertThat(report.severity()).isEqualTo(Severity.HIGH);
    assertThat(leader.listPosts()).isEmpty();
    assertThat(store.getBundle(report.id()).candidate().witness()).isEqualTo(witnesses.get(1));
    List<Witness> exported = new ArrayList<>();
    for (Finding variant : store.getFinding(report.id()).variants()) {
      exported.add(store.getBundle(variant.id()).candidate().witness());
    }
    assertThat(exported).isEqualTo(witnesses);

    leader.reportWorker(TestLeader.WORKER, 2);
    leader.advanceSeconds(1);
    for (int index = 0; index < witnesses.size(); index++) {
      assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
      leader.completeJob(leader.leaseJob(), REFUTED);
    }
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.FIXED);
  }

  @Test
  void deletionReleasesEveryBlobAndLetsTheRaceBeReportedAgain() throws IOException {
    leader.replayWitness(createAnomaly(1), createConfirmed("a"));
    leader.replayWitness(createAnomaly(2), createConfirmed("a"));
    leader.submitWitness(createAnomaly(3));
    assertThat(leader.listFindings()).hasSize(2);

    for (Finding finding : leader.listFindings()) {
      leader.getService(FindingStore.class).deleteFinding(finding.id());
    }

    assertThat(leader.listFindings()).isEmpty();
    assertThat(leader.state.listBlobIds()).isEmpty();
    leader.replayWitness(Samples.createAnomalyAt(1, leader.now), createConfirmed("a"));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
  }

  @Test
  void witnessFromBeforeADeletionDoesNotRestoreTheReport() throws IOException {
    leader.replayWitness(createAnomaly(1), createConfirmed("a"));
    leader.getService(FindingStore.class).deleteFinding(leader.getOnlyFinding().id());
    assertThat(leader.state.takeErasureRequest()).isTrue();
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    leader.state.writeSnapshot(snapshot, () -> {});
    leader.state.readSnapshot(new ByteArrayInputStream(snapshot.toByteArray()));

    assertThat(leader.offerWitness(createAnomaly(1)).obsolete()).isTrue();
    leader.submitWitness(createAnomaly(1));
    assertThat(leader.listFindings()).isEmpty();

    leader.replayWitness(createAnomaly(2), createConfirmed("a"));
    assertThat(leader.listFindings()).isEmpty();
    assertThat(leader.state.listBlobIds()).isEmpty();
  }

  @Test
  void aJobListsAReportedProofOnlyWhileItsReportExists() throws IOException {
    leader.replayWitness(createAnomaly(1), createConfirmed("a"));
    String id = leader.getOnlyFinding().id();
    Proof proof = leader.getService(FindingStore.class).getBundle(id).proof();
    leader.submitWitness(createAnomaly(2));
    ReplayJob job = leader.leaseJob();
    assertThat(job.reportedProofs())
        .contains(proof.diagnosis().hashProof(proof.listEndpoints(), proof.evidence()));

    leader.getService(FindingStore.class).deleteFinding(id);
    leader.submitWitness(createAnomaly(3));

    assertThat(leader.leaseJob().reportedProofs()).isEmpty();
  }

  @Test
  void idDependsOnlyOnTheRootCause() throws IOException {
    TestLeader other = new TestLeader();
    leader.replayWitness(createAnomaly(1), createConfirmed("a", "b"));
    other.replayWitness(createAnomaly(2), createConfirmed("b", "a"));

    assertThat(other.getOnlyFinding().id()).isEqualTo(leader.getOnlyFinding().id());
  }

  @Test
  void confirmedClassOnlyCountsOccurrencesUntilItIsDue() throws IOException {
    Witness witness = createAnomaly(1);
    leader.offerWitness(witness);
    leader.replayWitness(witness, createConfirmed("a"));

    assertThat(leader.leaseJob()).isNull();
    assertThat(leader.offerWitness(createAnomaly(1)).accepted()).isFalse();
    assertThat(leader.getOnlyFinding().occurrenceCount()).isEqualTo(2);
  }

  @Test
  void observedAnomalyUpgradesAPredictedReport() throws IOException {
    leader.replayWitness(
        Samples.createWitness(1, 1, Anomaly.NONE),
        createConfirmed(Evidence.PREDICTED, "stock:7", "a"));
    Witness anomaly = createAnomaly(1);
    assertThat(leader.offerWitness(anomaly).accepted()).isTrue();

    leader.replayWitness(anomaly, createConfirmed("a"));

    assertThat(leader.getOnlyFinding().evidence()).isEqualTo(Evidence.OBSERVED);
    assertThat(
            leader
                .getService(FindingStore.class)
                .getBundle(leader.getOnlyFinding().id())
                .candidate()
                .witness())
        .isEqualTo(anomaly);
  }

  @Test
  void incompleteCandidateIsNeverReplayedAndDoesNotUseUpItsClass() throws IOException {
    submitIncompleteCandidate(createAnomaly(1), MissingEvidence.Cause.MISSING_BATCH);

    assertThat(leader.leaseJob()).isNull();
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.INCOMPLETE);
    assertThat(leader.getOnlyFinding().reason())
        .isEqualTo("missing batch: emitter 0000000000000abc, sequence 4-6");
    assertThat(leader.getOnlyFinding().resources()).containsExactly("key:1");

    Witness complete = createAnomaly(1);
    assertThat(leader.offerWitness(complete).accepted()).isTrue();
    leader.replayWitness(complete, createConfirmed("a"));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
  }

  @ParameterizedTest
  @CsvSource({
    "MISSING_BATCH, 10, REFUTED",
    "EVICTED, 10, REFUTED",
    "PARTIAL_TRACE, 10, REFUTED",
    "LATE_BATCH, 10, INCOMPLETE",
    "MISSING_BATCH, 0, INCOMPLETE"
  })
  void verdictSurvivesOnlyTheExpiryOfOlderEvidence(
      MissingEvidence.Cause cause, int verdictDelaySeconds, FindingState expectedState)
      throws IOException {
    Witness witness = createAnomaly(1);
    leader.now = Instant.ofEpochMilli(witness.endMicros() / 1000).plusSeconds(verdictDelaySeconds);
    leader.reportWorker(TestLeader.WORKER, 1);
    leader.replayWitness(witness, REFUTED);

    submitIncompleteCandidate(witness, cause);

    assertThat(leader.getOnlyFinding().state()).isEqualTo(expectedState);
  }

  @Test
  void queuedCandidateSurvivesTheExpiryOfItsEvidence() throws IOException {
    Witness witness = createAnomaly(1);
    leader.submitWitness(witness);

    submitIncompleteCandidate(witness, MissingEvidence.Cause.MISSING_BATCH);
    leader.completeJob(leader.leaseJob(), REFUTED);

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.REFUTED);
  }

  private void submitIncompleteCandidate(Witness witness, MissingEvidence.Cause cause)
      throws IOException {
    leader.submitCandidate(
        Samples.createCandidate(
            witness, Samples.SERVICE, "build-1", new MissingEvidence(cause, 0xabc, 4, 6, "")));
  }

  @Test
  void rejectedProofsOfCandidatesAndRerunsAreCounted() throws IOException {
    Verdict rejection = new Verdict.Inconclusive("invalid seed", "", null, ProofCondition.SEED);
    leader.replayWitness(createAnomaly(1), createConfirmed("a"));
    rerunOnBuild(2, rejection);
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);

    leader.replayWitness(createAnomaly(2), rejection);
    leader.replayWitness(createAnomaly(3), new Verdict.Inconclusive("undeclared call", ""));

    assertThat(leader.getStatus().replayQueue().rejectedProofs()).isEqualTo(2);
  }

  @Test
  void refutationOfOneClassDoesNotHideAnInconclusiveOne() throws IOException {
    leader.replayWitness(
        createAnomaly(1), new Verdict.Inconclusive("undeclared call", "declare it"));
    leader.replayWitness(Samples.createWitness(1, 2, Anomaly.NONE), REFUTED);

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.INCONCLUSIVE);
    assertThat(leader.getOnlyFinding().reason())
        .isEqualTo("undeclared call. To decide it: declare it");
  }

  @Test
  void suppressionHoldsThroughItsLastDay() throws IOException {
    suppressKeys("stock:*");
    leader.replayWitness(createAnomaly(1), createConfirmed("a"));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.SUPPRESSED);
    assertThat(leader.listPosts()).isEmpty();

    leader.now = leader.now.plus(Duration.ofDays(1));

    assertThat(leader.listPosts()).containsExactly(leader.getOnlyFinding());
  }

  @Test
  void suppressionDoesNotHideTheSameRootCauseOnOtherKeys() throws IOException {
    suppressKeys("views:*");
    leader.replayWitness(createAnomaly(1), createConfirmed(Evidence.OBSERVED, "views:1", "a"));
    leader.replayWitness(createAnomaly(2), createConfirmed(Evidence.OBSERVED, "stock:1", "a"));

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
  }

  @Test
  void rerunThatShowsOnlyAnotherUnprovenOutcomeConfirmsNothing() throws IOException {
    Verdict proven = Samples.createOutcome("overdrawn", ProofKind.OVERSELL);
    leader.replayWitness(createAnomaly(1), proven);
    Assessment remainder =
        Samples.createAssessment("repeated", 90, /* likely= */ true)
            .withOutcomeKey(new OutcomeKey("repeated", "stock:*", "history:*", List.of()));

    rerunOnBuild(2, Samples.createOutcome("lookup", "history:7", remainder));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.INCONCLUSIVE);
    assertThat(leader.getOnlyFinding().reason()).contains("another outcome", "history:7");

    rerunOnBuild(3, proven);
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
  }

  @Test
  void newBuildMarksAReportFixedAndARegressionReopensIt() throws IOException {
    leader.replayWitness(createAnomaly(1), createConfirmed("a"));
    leader.deliverPosts();
    leader.advanceSeconds(1);
    assertThat(leader.leaseJob()).isNull();

    rerunOnBuild(2, new Verdict.Inconclusive("the service did not start", ""));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
    rerunOnBuild(3, REFUTED);
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.FIXED);
    assertThat(leader.offerWitness(createAnomaly(1)).accepted()).isTrue();
    assertThat(leader.listPosts()).isEmpty();

    rerunOnBuild(4, createConfirmed("a"));
    assertThat(leader.listPosts()).containsExactly(leader.getOnlyFinding());
  }

  @Test
  void noRerunStartsWhileWorkersHaveDifferentBuilds() throws IOException {
    leader.replayWitness(createAnomaly(1), createConfirmed("a"));
    leader.reportWorker("another-worker", 2);
    leader.advanceSeconds(1);

    assertThat(leader.leaseJob()).isNull();
  }

  @Test
  void fixedReportIsUndecidedOnABuildWhoseRerunIs() throws IOException {
    leader.replayWitness(createAnomaly(1), createConfirmed("a"));
    rerunOnBuild(2, REFUTED);
    rerunOnBuild(3, new Verdict.Inconclusive("the service did not start", "raise startup_timeout"));

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.INCONCLUSIVE);
    assertThat(leader.listPosts()).isEmpty();

    leader.settingsFingerprint++;
    rerunOnBuild(3, createConfirmed("a"));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
  }

  @Test
  void undecidedAnomalyOnTheClearedBuildEndsTheFix() throws IOException {
    leader.replayWitness(createAnomaly(1), createConfirmed("a"));
    rerunOnBuild(2, REFUTED);
    String reportId = leader.getOnlyFinding().id();
    leader.advanceSeconds(1);

    leader.replayWitness(
        Samples.createAnomalyAt(1, leader.now),
        new Verdict.Inconclusive("A run did not end within 2000 steps", ""));

    assertThat(leader.listFindings())
        .filteredOn(finding -> finding.id().equals(reportId))
        .map(Finding::state)
        .containsExactly(FindingState.INCONCLUSIVE);
  }

  @Test
  void anomalyOnTheReplacedBuildLeavesTheFix() throws IOException {
    leader.replayWitness(createAnomaly(1), createConfirmed("a"));
    rerunOnBuild(2, REFUTED);
    leader.advanceSeconds(1);

    leader.replayWitness(
        Samples.createAnomalyAt(1, leader.now),
        new Verdict.Inconclusive(Verdict.OTHER_BUILD_PREFIX + "stock differs", ""));

    assertThat(leader.listFindings()).map(Finding::state).contains(FindingState.FIXED);
  }

  @Test
  void benignReportIsRerunUnderNewDeclarations() throws IOException {
    leader.replayWitness(createAnomaly(1), createConfirmed("a"));
    rerunOnBuild(2, new Verdict.Benign("stock:1 is declared as bookkeeping"));

    leader.settingsFingerprint++;
    rerunOnBuild(2, createConfirmed("a"));

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
  }

  @Test
  void rerunCountsForTheBuildThatRanAfterARollbackAndALeaderChange() throws IOException {
    leader.replayWitness(createAnomaly(1), createConfirmed("a"));
    leader.reportWorker(TestLeader.WORKER, 2);
    leader.advanceSeconds(1);
    ReplayJob job = leader.leaseJob();
    leader.startTerm();
    leader.reportWorker(TestLeader.WORKER, 1);
    leader.ranBuilds = Map.of(Samples.SERVICE, 2L);
    leader.completeJob(job, REFUTED);
    leader.advanceSeconds(1);

    assertThat(leader.leaseJob()).isNotNull();
  }

  @Test
  void benignOccurrenceDoesNotCloseAnUndecidedAnomaly() throws IOException {
    Witness first = createAnomaly(1);
    leader.replayWitness(first, new Verdict.Inconclusive("a total differs", "declare it"));
    leader.replayWitness(
        first.withEventIds(first.second(), first.first()), new Verdict.Benign("it expires"));

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.INCONCLUSIVE);
  }

  private void rerunOnBuild(long fingerprint, Verdict verdict) throws IOException {
    leader.reportWorker(TestLeader.WORKER, fingerprint);
    leader.advanceSeconds(1);
    ReplayJob job = leader.leaseJob();
    assertThat(job.bundle().finding().id()).isEqualTo(leader.getOnlyFinding().id());
    leader.completeJob(job, verdict);
    leader.advanceSeconds(1);
    assertThat(leader.leaseJob()).isNull();
  }

  private void suppressKeys(String pattern) {
    leader.configuration =
        new Configuration(
            Map.of(),
            Declarations.NONE,
            List.of(
                new Suppression(new Glob(pattern), "by design", LocalDate.parse("2027-01-08"))));
  }
}
