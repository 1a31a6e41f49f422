package io.raceproof.oracle;

import static io.raceproof.oracle.CleanupScenarios.addSettlement;
import static io.raceproof.oracle.CleanupScenarios.createCancellations;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A refused request leaves a record that equals the accepted request's. */
class DuplicateLeftoverTest {
  @Test
  void doubtsADuplicateThatNothingReads() {
    assertThat(createCancellations(false).judgeAllInterleavings(true))
        .anyMatch(Judgment.Undecided.class::isInstance)
        .noneMatch(Judgment.Harmful.class::isInstance);
  }

  @Test
  void reportsADuplicateThatChangesAnEffect() {
    assertThat(addSettlement(createCancellations(false)).judgeAllInterleavings(true))
        .anyMatch(Judgment.Harmful.class::isInstance);
  }

  @Test
  void clearsARecordThatASerialRefusalAddsToo() {
    assertThat(addSettlement(createCancellations(true)).judgeAllInterleavings(true))
        .hasOnlyElementsOfTypes(Judgment.Harmless.class, Judgment.Benign.class);
  }
}
