package io.raceproof.server.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.LaterCalls;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.OutcomeKey;
import io.raceproof.protocol.finding.ProofKind;
import io.raceproof.protocol.finding.Severity;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class DecisionSectionTest {
  @Test
  void questionAboutAnOffsetDuplicateNamesTheOffset() {
    Assessment assessment =
        new Assessment(
                List.of(ProofKind.DUPLICATE_EFFECT),
                null,
                1,
                false,
                new OutcomeKey("twice", "order:*", "", List.of()),
                "A charge is accepted twice. Is that a bug?")
            .markOffset(LaterCalls.describeOffset("POST /refunds"));
    Finding finding =
        new Finding(
            "rp-1",
            FindingState.ANOMALY,
            "",
            Harm.DUPLICATE_EFFECT,
            Severity.HIGH,
            Evidence.OBSERVED,
            "",
            List.of(),
            List.of(),
            List.of(),
            1,
            Instant.EPOCH,
            null,
            assessment,
            "oc-1",
            null,
            List.of());

    assertThat(DecisionSection.getQuestion(finding))
        .containsSubsequence("POST /refunds", "Is that a bug?");
  }
}
