package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DoubleChargeTest {
  @ParameterizedTest(name = "{0}")
  @MethodSource("io.raceproof.oracle.DoubleChargeScenarios#streamRaces")
  void reportsTheRace(ModelScenario scenario) {
    assertThat(scenario.judgeAllInterleavings(false)).anyMatch(Judgment.Harmful.class::isInstance);
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("io.raceproof.oracle.DoubleChargeScenarios#streamUnproven")
  void doesNotReportWhatMayBeCorrect(ModelScenario scenario) {
    assertThat(scenario.judgeAllInterleavings(false)).noneMatch(Judgment.Harmful.class::isInstance);
  }

  @Test
  void doesNotClaimThatATimedOutCallWasAccepted() {
    assertThat(
            DoubleChargeScenarios.createTimedOutCharge("/charges", "").judgeAllInterleavings(false))
        .filteredOn(Judgment.Harmful.class::isInstance)
        .isNotEmpty()
        .allSatisfy(
            judgment ->
                assertThat(((Judgment.Harmful) judgment).diagnosis().summary())
                    .contains("/charges is sent twice instead of once"));
  }
}
