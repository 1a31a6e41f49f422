package io.raceproof.controller.leader;

import static io.raceproof.controller.leader.Samples.createAnomaly;
import static io.raceproof.controller.leader.Samples.createOutcome;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.ProofKind;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.json.Json;
import io.raceproof.testsupport.KnownBug;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReportPreviewTest {
  static final Verdict.Reproduced PROOF =
      (Verdict.Reproduced) createOutcome("lost", ProofKind.LOST_WRITE);

  private final TestLeader leader = new TestLeader();
  private final FindingStore store = leader.getService(FindingStore.class);

  @BeforeEach
  void addWorker() throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
  }

  @Test
  void previewIsListedWithoutValuesAndTheVerdictCompletesIt() throws IOException {
    ReplayJob job = previewJob(leader, 1);
    Finding preview = getOnlyReport();

    assertThat(preview.summary()).startsWith("lost update on stock:7");
    assertThat(Json.MAPPER.writeValueAsString(store.getFinding(preview.id())))
        .doesNotContain(PROOF.proof().diagnosis().summary(), "Is lost intended?");
    assertThat(store.getFinding(preview.id()).minimizing()).isTrue();
    assertThatThrownBy(() -> store.getBundle(preview.id()))
        .hasMessageContaining("running replay ends");
    assertThat(leader.listPosts()).isEmpty();

    leader.advanceSeconds(3);
    leader.completeJob(job, PROOF);

    Finding report = leader.getOnlyFinding();
    assertThat(report.id()).isEqualTo(preview.id());
    assertThat(report.confirmedAt()).isEqualTo(preview.confirmedAt());
    assertThat(report.summary()).isEqualTo(PROOF.proof().diagnosis().summary());
    assertThat(store.getFinding(report.id()).minimizing()).isFalse();
    assertThat(store.getFinding(report.id()).variants()).isEmpty();
    assertThat(store.getBundle(report.id()).proof()).isEqualTo(PROOF.proof());
    assertThat(leader.listPosts()).hasSize(1);
  }

  @Test
  void jobOfADeadWorkerIsMinimizedAgainBeforeThePreviewIsRerun() throws IOException {
    ReplayJob lost = previewJob(leader, 1);
    leader.startTerm();
    leader.reportWorker(TestLeader.WORKER, 2);
    leader.advanceSeconds(2);
    store.retryFinding(getOnlyReport().id());

    ReplayJob repeated = leader.leaseJob();

    assertThat(repeated.jobId()).isEqualTo(lost.jobId());
    assertThat(repeated.reportedProofs()).isEmpty();
    assertThat(leader.state.getJobs().listJobs()).hasSize(1);
  }

  @Test
  void previewWhoseJobEndsUndecidedStaysAReportWithoutValues() throws IOException {
    failAllRepetitions(previewJob(leader, 1));
    String id = getOnlyReport().id();

    assertThat(store.getFinding(id).minimizing()).isFalse();
    assertThat(store.getFinding(id).proof()).isNull();
    assertThatThrownBy(() -> store.getBundle(id)).hasMessageContaining("minimized proof");
    assertThat(leader.listPosts()).hasSize(1);
    assertThat(Json.MAPPER.writeValueAsString(leader.listPosts()))
        .doesNotContain(PROOF.proof().diagnosis().summary());

    leader.replayWitness(createAnomaly(2), PROOF);

    assertThat(getOnlyReport().id()).isEqualTo(id);
    assertThat(store.getBundle(id).proof()).isEqualTo(PROOF.proof());
  }

  @Test
  void previewIsNotPostedWhileItsInconclusiveJobIsRepeated() throws IOException {
    leader.completeJob(previewJob(leader, 1), new Verdict.Inconclusive("a start timed out", ""));
    assertThat(leader.listPosts()).isEmpty();

    leader.completeJob(leader.leaseJob(), PROOF);

    assertThat(store.getBundle(getOnlyReport().id()).proof()).isEqualTo(PROOF.proof());
    assertThat(leader.listPosts()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobOfAPreviewPrecedesTheQueueAlthoughItsSignatureHasAnotherReport(boolean changesLeader)
      throws IOException {
    leader.replayWitness(createAnomaly(1), Samples.createConfirmed("another cause"));
    leader.advanceSeconds(61);
    leader.reportWorker(TestLeader.WORKER, 1);
    leader.submitWitness(Samples.createAnomalyAt(1, leader.now));
    ReplayJob lost = leader.leaseJob();
    leader
        .getService(ReplayQueue.class)
        .previewProof(TestLeader.WORKER, lost.jobId(), PROOF.proof(), lost.decodeCandidate());
    assertThat(listReports(leader)).hasSize(2);
    for (int signature = 2; signature < 10; signature++) {
      leader.submitWitness(Samples.createAnomalyAt(signature, leader.now));
    }
    if (changesLeader) {
      leader.startTerm();
    } else {
      leader.advanceSeconds(15);
    }
    leader.reportWorker(TestLeader.WORKER, 1);

    assertThat(leader.leaseJob().jobId()).isEqualTo(lost.jobId());
  }

  @Test
  void postedPreviewIsWithdrawnIfItsRetryIsOnlyAnAnomaly() throws IOException {
    failAllRepetitions(previewJob(leader, 1));
    leader.deliverPosts();
    store.retryFinding(
        leader.listFindings().stream()
            .filter(finding -> finding.state() == FindingState.INCONCLUSIVE)
            .findFirst()
            .orElseThrow()
            .id());

    leader.completeJob(
        leader.leaseJob(),
        new Verdict.Reproduced(
            PROOF.proof().withAssessment(PROOF.proof().assessment().markOffset("refunded"))));

    assertThat(leader.listPosts()).extracting(Finding::state).containsExactly(FindingState.ANOMALY);
  }

  @Test
  @KnownBug("unminimized-preview")
  void postedReportHasItsScheduleAfterThreeInconclusiveReplays() throws IOException {
    failAllRepetitions(previewJob(leader, 1));

    assertThat(store.getFinding(getOnlyReport().id()).proof()).isNotNull();
  }

  @Test
  void previewIsRerunOnTheBuildThatPreventedItsMinimization() throws IOException {
    ReplayJob job = previewJob(leader, 1);
    String id = getOnlyReport().id();
    failAllRepetitions(job);
    leader.reportWorker(TestLeader.WORKER, 2);
    leader.advanceSeconds(2);

    // The undecided candidate is replayed on the new build too.
    leader.completeJob(leader.leaseJob(), new Verdict.Inconclusive("another build", ""));
    ReplayJob rerun = leader.leaseJob();
    assertThat(rerun.bundle().proof()).isEqualTo(PROOF.proof());
    leader.completeJob(rerun, new Verdict.Refuted("no harm"));

    assertThat(store.getFinding(id).finding().state()).isEqualTo(FindingState.FIXED);
  }

  @Test
  void previewWhoseJobEndsRefutedIsNoReportUntilTheNextProof() throws IOException {
    ReplayJob job = previewJob(leader, 1);
    String id = getOnlyReport().id();
    leader.completeJob(job, new Verdict.Refuted("no harm"));

    assertThat(store.getFinding(id).minimizing()).isFalse();
    assertThat(store.getFinding(id).finding().state()).isEqualTo(FindingState.INCONCLUSIVE);
    assertThat(store.getFinding(id).finding().reason()).contains("no harm");
    assertThat(leader.listPosts()).isEmpty();

    leader.replayWitness(createAnomaly(2), PROOF);

    assertThat(getOnlyReport().id()).isEqualTo(id);
    assertThat(leader.listPosts()).hasSize(1);

    assertThat(store.getBundle(id).proof()).isEqualTo(PROOF.proof());
  }

  @Test
  void repairWithdrawsThePreview() throws IOException {
    leader.completeJob(previewJob(leader, 1), new Verdict.Benign("a job repairs it"));

    assertThat(listReports(leader)).isEmpty();
  }

  @Test
  void previewDoesNotChangeAnExistingReport() throws IOException {
    leader.replayWitness(createAnomaly(1), PROOF);
    Finding expected = getOnlyReport();

    previewJob(leader, 2);

    assertThat(getOnlyReport()).isEqualTo(expected);
  }

  @Test
  void deletedPreviewStaysDeleted() throws IOException {
    ReplayJob job = previewJob(leader, 1);
    leader.advanceSeconds(5);
    store.deleteFinding(getOnlyReport().id());

    leader.completeJob(job, PROOF);

    assertThat(listReports(leader)).isEmpty();
  }

  @Test
  void releasedFormatGetsNoPreview() throws IOException {
    TestLeader released = TestLeader.createVersion3();

    previewJob(released, 1);

    assertThat(listReports(released)).isEmpty();
  }

  private void failAllRepetitions(ReplayJob job) throws IOException {
    for (int count = 0; count < 3; count++) {
      leader.completeJob(
          count == 0 ? job : leader.leaseJob(), new Verdict.Inconclusive("another build", ""));
    }
  }

  static ReplayJob previewJob(TestLeader target, int signature) throws IOException {
    target.submitWitness(createAnomaly(signature));
    ReplayJob job = target.leaseJob();
    target
        .getService(ReplayQueue.class)
        .previewProof(TestLeader.WORKER, job.jobId(), PROOF.proof(), job.decodeCandidate());
    return job;
  }

  private static List<Finding> listReports(TestLeader target) throws IOException {
    return target.listFindings().stream()
        .filter(finding -> finding.state() == FindingState.CONFIRMED)
        .toList();
  }

  private Finding getOnlyReport() throws IOException {
    assertThat(listReports(leader)).hasSize(1);
    return listReports(leader).get(0);
  }
}
