package io.raceproof.replay.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.replay.plan.TraceBuilder;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CandidateProverTest {
  @Test
  void neverDismissesACandidateWithOmissions() throws IOException {
    Candidate whole =
        TraceBuilder.createCandidate(new TraceBuilder(1, 0, 10), new TraceBuilder(2, 0, 10));
    Candidate truncated =
        new Candidate(whole.witness(), whole.traces(), List.of(), null, List.of("a delivery"))
            .withBuildDigests(Map.of("shop", "new"));
    for (Verdict verdict :
        List.of(new Verdict.Refuted(""), new Verdict.Benign(""), new Verdict.Ordered(""))) {
      CandidateProver prover =
          new CandidateProver(null, new CollectorReaders(null, null), candidate -> verdict);

      assertThat(prover.proveCandidate(whole)).isEqualTo(verdict);
      assertThat(prover.proveCandidate(truncated))
          .isInstanceOfSatisfying(
              Verdict.Inconclusive.class,
              doubt -> assertThat(doubt.reason()).endsWith("lacked a delivery"));
    }
  }
}
