package io.raceproof.replay.proof;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.Outcome;
import io.raceproof.protocol.finding.OutcomeKey;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Severity;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProvenCausesTest {
  private static final List<String> ENDPOINTS = List.of("shop POST /pay");
  private static final OutcomeKey CHARGE =
      new OutcomeKey("duplicate_call", "order:*", "", ENDPOINTS);
  private static final OutcomeKey HISTORY =
      new OutcomeKey("duplicate_element", "order:*", "", ENDPOINTS);

  @Test
  void rerunPassesOnlyOverAnAcceptedOutcomeOtherThanTheReportedOne() {
    Proof reported =
        new Proof(
                new Diagnosis(Harm.DUPLICATE_EFFECT, Severity.HIGH, "", List.of(), List.of()),
                null,
                null,
                Evidence.OBSERVED,
                List.of(),
                List.of(),
                new Outcome("interleaved", List.of(), List.of(), List.of()),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of())
            .withAssessment(assessOutcome(CHARGE));
    ProvenCauses accepted =
        ProvenCauses.NONE.withAccepted(List.of(CHARGE.getId(), HISTORY.getId()));

    assertThat(accepted.isAcceptedRemainder(reported, assessOutcome(HISTORY))).isTrue();
    assertThat(accepted.isAcceptedRemainder(reported, assessOutcome(CHARGE))).isFalse();
    assertThat(ProvenCauses.NONE.isAcceptedRemainder(reported, assessOutcome(HISTORY))).isFalse();
  }

  private static Assessment assessOutcome(OutcomeKey key) {
    return new Assessment(List.of(), null, 0, /* likely= */ true, key, "");
  }
}
