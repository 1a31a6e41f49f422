package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ClearanceTest {
  @ParameterizedTest(name = "{0}")
  @MethodSource("io.raceproof.oracle.ClearanceScenarios#streamRaces")
  void doesNotClearARace(ModelScenario scenario) {
    assertThat(scenario.judgeAllInterleavings(false)).anyMatch(judgment -> !isCleared(judgment));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("io.raceproof.oracle.ClearanceScenarios#streamCorrect")
  void clearsCorrectCode(ModelScenario scenario) {
    assertThat(scenario.judgeAllInterleavings(true)).allMatch(ClearanceTest::isCleared);
  }

  @ParameterizedTest
  @CsvSource({"order_fees:id=c1, order_fees:id=*", "order:c1, order:*"})
  void remedyKeepsANameThatTheRequestAlsoHolds(String key, String expectedGlob) {
    ModelScenario scenario = ClearanceScenarios.createRepeatedFee(key);

    assertThat(scenario.judgeAllInterleavings(false))
        .filteredOn(Judgment.Undecided.class::isInstance)
        .isNotEmpty()
        .allSatisfy(
            judgment ->
                assertThat(((Judgment.Undecided) judgment).remedy())
                    .contains('"' + expectedGlob + '"'));
  }

  static Stream<ModelScenario> streamProvableRaces() {
    return Stream.of(
        ClearanceScenarios.createBooking("the loser stays debited", /* refunds= */ false),
        ClearanceScenarios.createGiftCards());
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("streamProvableRaces")
  void reportsWithoutADeclaration(ModelScenario scenario) {
    assertThat(scenario.judgeAllInterleavings(false)).anyMatch(Judgment.Harmful.class::isInstance);
  }

  @Test
  void doesNotReportGeneratedCopiesThatDecideNothing() {
    assertThat(ClearanceScenarios.createRenewal().judgeAllInterleavings(true))
        .noneMatch(Judgment.Harmful.class::isInstance);
  }

  @Test
  void clearsAnExpiryThatASerialOrderLeavesToo() {
    assertThat(
            ClearanceScenarios.createExtension("a sliding expiry", /* checksHold= */ false)
                .judgeAllInterleavings(true))
        .allMatch(ClearanceTest::isCleared);
  }

  private static boolean isCleared(Judgment judgment) {
    return judgment instanceof Judgment.Harmless || judgment instanceof Judgment.Benign;
  }
}
