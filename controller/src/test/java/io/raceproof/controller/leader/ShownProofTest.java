package io.raceproof.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.finding.Explanation;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Witness;
import io.raceproof.testsupport.KnownBug;
import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

/** Which of several equally strong proofs a report shows and reruns. */
class ShownProofTest {
  private final TestLeader leader = new TestLeader();

  @Test
  void proofWhoseRequestsAreLessAlikeReplacesADoubleClick() throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
    Witness doubleClick = proveOccurrence(40, 12);
    assertThat(getShownWitness()).isEqualTo(doubleClick);

    Witness twoUsers = proveOccurrence(30, 12);
    assertThat(getShownWitness()).isEqualTo(twoUsers);

    proveOccurrence(30, 12);
    proveOccurrence(40, 12);
    assertThat(getShownWitness()).isEqualTo(twoUsers);
  }

  @Test
  void nextProofReplacesOneWhoseLinesHaveMoved() throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
    proveOccurrence(30, 12);
    leader.reportWorker(TestLeader.WORKER, 2);
    leader.advanceSeconds(2);
    leader.completeJob(leader.leaseJob(), new Verdict.Reproduced(createProof(112)));

    Witness moved = proveOccurrence(30, 112);

    assertThat(getShownWitness()).isEqualTo(moved);
  }

  @Test
  @KnownBug("one-rerun-occurrence")
  void harmlessRerunOfOneOfTwoOccurrencesDoesNotFixTheReport() throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
    proveOccurrence(30, 12);
    proveOccurrence(30, 12);
    leader.reportWorker(TestLeader.WORKER, 2);
    leader.advanceSeconds(2);

    leader.completeJob(leader.leaseJob(), Samples.REFUTED);

    assertThat(leader.getOnlyFinding().state()).isNotEqualTo(FindingState.FIXED);
  }

  /** Like a worker, minimizes only a proof that the job does not list as redundant. */
  private Witness proveOccurrence(int sharedLength, int lineNumber) throws IOException {
    Witness witness = Samples.createAnomaly(1);
    leader.submitWitness(witness);
    ReplayJob job = leader.leaseJob();
    Proof proof = createProof(lineNumber);
    boolean redundant =
        job.listRedundantProofs(OptionalInt.of(sharedLength)).contains(proof.hashFinding());
    leader.sharedLength = sharedLength;
    leader.completeJob(
        job, new Verdict.Reproduced(proof, redundant ? null : job.decodeCandidate()));
    return witness;
  }

  private Witness getShownWitness() {
    assertThat(leader.state.getReports().listReports()).hasSize(1);
    return leader.state.getReports().listReports().iterator().next().getProof().witness();
  }

  static Proof createProof(int lineNumber) {
    Proof base = ((Verdict.Reproduced) Samples.createConfirmed("reserve")).proof();
    Site site =
        Site.of(
            Samples.SERVICE,
            "POST /reserve",
            List.of(new CodeFrame("Stock", "reserve", "Stock.java", lineNumber)));
    return new Proof(
        base.diagnosis(),
        new Explanation("", List.of(site), ""),
        null,
        base.evidence(),
        base.actors(),
        base.schedule(),
        base.interleaved(),
        base.references(),
        base.liveServices(),
        List.of(),
        List.of(),
        List.of());
  }
}
