package io.raceproof.controller.leader;

import static io.raceproof.controller.leader.Samples.REFUTED;
import static io.raceproof.controller.leader.Samples.createAnomaly;
import static io.raceproof.controller.leader.Samples.createOutcome;
import static io.raceproof.controller.leader.TestLeader.WORKER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.cluster.ReplayQueue.LeaseStatus;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.ProofKind;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Witness;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays that start while their collector still waits for a delivery. */
class SpeculativeReplayTest {
  private static final Verdict.Reproduced PROOF =
      (Verdict.Reproduced) createOutcome("lost", ProofKind.LOST_WRITE);

  private final TestLeader leader = new TestLeader();
  private final Witness witness = createAnomaly(1);

  @BeforeEach
  void addWorker() throws IOException {
    leader.reportWorker(WORKER, 1);
  }

  @Test
  void previewAndVerdictWaitForTheFinalCandidate() throws IOException {
    ReplayJob job = leaseSpeculativeJob();

    assertThatIOException().isThrownBy(() -> previewProof(job));
    assertThatIOException().isThrownBy(() -> leader.completeJob(job, PROOF));
    assertThat(leader.listFindings()).isEmpty();
    leader.submitWitness(witness);
    previewProof(job);

    assertThat(leader.listFindings()).anyMatch(found -> found.state() == FindingState.CONFIRMED);
    leader.completeJob(job, PROOF);
    assertThat(leader.state.getJobs().listJobs()).isEmpty();
  }

  @Test
  void workerHoldsTheLeaseOfTheEqualFinalCandidateUntilItStopsRenewing() throws IOException {
    ReplayJob job = leaseSpeculativeJob();
    leader.submitWitness(witness);

    for (int second = 0; second < 30; second++) {
      assertThat(leader.leaseJob()).isNull();
      assertThat(renewLease(job)).isEqualTo(LeaseStatus.RENEWED);
      leader.advanceSeconds(1);
    }
    leader.advanceSeconds(11);

    assertThat(leader.leaseJob().jobId()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resultsDoNotCountForAnotherFinalCandidate(boolean leaderChanges) throws IOException {
    ReplayJob job = leaseSpeculativeJob();
    if (leaderChanges) {
      leader.startTerm();
    }
    leader.submitCandidate(Samples.createCandidate(witness, Samples.SERVICE, "build-2"));

    previewProof(job);
    leader.completeJob(job, PROOF);
    leader.completeJob(job, REFUTED);

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.PENDING);
    assertThat(renewLease(job))
        .isEqualTo(leaderChanges ? LeaseStatus.RENEWED : LeaseStatus.PREEMPTED);
    assertThat(leader.leaseJob().decodeCandidate().getBuildDigests()).containsValue("build-2");
  }

  @Test
  void speculationWithoutAFinalCandidateIsCancelled() throws IOException {
    ReplayJob job = leaseSpeculativeJob();

    leader.advanceSeconds((int) SpeculativeJobs.TIMEOUT.toSeconds());
    leader.completeJob(job, PROOF);

    assertThat(renewLease(job)).isEqualTo(LeaseStatus.PREEMPTED);
    assertThat(leader.listFindings()).isEmpty();
  }

  @Test
  void newLeaderAcceptsTheVerdictForTheEqualCandidate() throws IOException {
    ReplayJob job = leaseSpeculativeJob();
    leader.submitWitness(witness);
    leader.startTerm();

    renewLease(job);
    assertThat(leader.leaseJob()).isNull();
    leader.completeJob(job, REFUTED);

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.REFUTED);
  }

  @Test
  void lateVerdictDoesNotCountForARetryOnANewBuild() throws IOException {
    ReplayJob job = leaseSpeculativeJob();
    leader.submitWitness(witness);
    leader.completeJob(job, new Verdict.Inconclusive("no start", ""));
    leader.startTerm();
    leader.reportWorker(WORKER, 2);
    leader.advanceSeconds(2);
    assertThat(leader.state.getJobs().listJobs()).hasSize(1);

    leader.completeJob(job, REFUTED);

    assertThat(leader.state.getJobs().listJobs()).hasSize(1);
  }

  @Test
  void queuedNewAnomalyPrecedesASpeculation() throws IOException {
    leader.submitWitness(createAnomaly(2));
    submitSpeculativeWitness(witness);

    assertThat(leader.leaseJob().jobId()).isPositive();
    assertThat(leader.leaseJob().jobId()).isNegative();
  }

  @Test
  void onlyTheFirstAnomalyOfItsSitesIsReplayedAhead() throws IOException {
    leaseSpeculativeJob();

    submitSpeculativeWitness(Samples.createWitness(1, 2, Anomaly.OVERWRITTEN_READ));
    submitSpeculativeWitness(Samples.createWitness(2, 1, Anomaly.NONE));

    assertThat(leader.leaseJob()).isNull();
  }

  @Test
  void speculationThatFollowsItsFinalCandidateIsIgnored() throws IOException {
    leader.offerWitness(witness);
    leader.replayWitness(witness, new Verdict.Ordered("ordered by a message"));

    leader.getService(CandidateSink.class).submitSpeculativeCandidate(packWitness(witness));

    assertThat(leader.leaseJob()).isNull();
  }

  private ReplayJob leaseSpeculativeJob() throws IOException {
    submitSpeculativeWitness(witness);
    ReplayJob job = leader.leaseJob();
    assertThat(job.decodeCandidate().witness()).isEqualTo(witness);
    return job;
  }

  private void submitSpeculativeWitness(Witness submitted) throws IOException {
    assertThat(leader.offerWitness(submitted).accepted()).isTrue();
    leader.getService(CandidateSink.class).submitSpeculativeCandidate(packWitness(submitted));
  }

  private static PackedCandidate packWitness(Witness packed) {
    return PackedCandidate.of(Samples.createCandidate(packed, Samples.SERVICE, "build-1"));
  }

  private void previewProof(ReplayJob job) throws IOException {
    leader
        .getService(ReplayQueue.class)
        .previewProof(WORKER, job.jobId(), PROOF.proof(), job.decodeCandidate());
  }

  private LeaseStatus renewLease(ReplayJob job) throws IOException {
    return leader.getService(ReplayQueue.class).renewLease(WORKER, job.jobId());
  }
}
