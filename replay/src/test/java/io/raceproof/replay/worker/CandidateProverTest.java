package io.raceproof.replay.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.Outcome;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.replay.plan.TraceBuilder;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CandidateProverTest {
  @Test
  void proofThatNoBundleCouldHoldNamesItsSize() throws IOException {
    Candidate candidate =
        TraceBuilder.createCandidate(new TraceBuilder(1, 0, 10), new TraceBuilder(2, 0, 10));
    Diagnosis diagnosis =
        new Diagnosis(
            Harm.LOST_UPDATE,
            Severity.HIGH,
            "",
            Collections.nCopies(64, "k".repeat(1 << 20)),
            List.of());
    Proof proof =
        new Proof(
            diagnosis,
            null,
            null,
            Evidence.OBSERVED,
            List.of(),
            List.of(),
            new Outcome("", List.of(), List.of(), List.of()),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of());
    CandidateProver prover =
        new CandidateProver(
            null,
            List.of(),
            new CollectorReaders(null, null),
            unused -> new Verdict.Reproduced(proof, candidate));

    assertThat(prover.proveCandidate(candidate).getClass()).isEqualTo(Verdict.Inconclusive.class);
    assertThat(prover.proveCandidate(candidate).describeReason())
        .contains("lost_update", "the limit is");
  }

  @Test
  void neverDismissesACandidateWithOmissions() throws IOException {
    Candidate whole =
        TraceBuilder.createCandidate(new TraceBuilder(1, 0, 10), new TraceBuilder(2, 0, 10));
    Candidate truncated =
        new Candidate(whole.witness(), whole.traces(), List.of(), null, List.of("a delivery"))
            .withBuildDigests(Map.of("shop", "new"), origin -> false);
    for (Verdict verdict :
        List.of(new Verdict.Refuted(""), new Verdict.Benign(""), new Verdict.Ordered(""))) {
      CandidateProver prover =
          new CandidateProver(
              null, List.of(), new CollectorReaders(null, null), candidate -> verdict);

      assertThat(prover.proveCandidate(whole)).isEqualTo(verdict);
      assertThat(prover.proveCandidate(truncated))
          .isInstanceOfSatisfying(
              Verdict.Inconclusive.class,
              doubt -> assertThat(doubt.reason()).endsWith("lacked a delivery"));
    }
  }
}
