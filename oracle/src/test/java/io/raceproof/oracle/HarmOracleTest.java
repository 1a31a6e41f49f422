package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.oracle.harm.InvariantEvaluator;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.config.Invariant;
import io.raceproof.protocol.finding.Diagnosis;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class HarmOracleTest {
  static Stream<ModelScenario> streamScenarios() {
    return Stream.of(
            UpdateScenarios.streamAll(),
            CheckScenarios.streamEffects(),
            CheckScenarios.streamChecks(),
            OrderScenarios.streamAll(),
            NoiseScenarios.streamAll(),
            RepeatScenarios.streamAll(),
            AllocationScenarios.streamAll())
        .flatMap(Function.identity());
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("streamScenarios")
  void reportsExactlyTheExpectedHarmWithOneRootCause(ModelScenario scenario) {
    scenario
        .getPageSettings()
        .forEach(withPages -> checkJudgments(scenario, scenario.judgeAllInterleavings(withPages)));
  }

  private static void checkJudgments(ModelScenario scenario, List<Judgment> judgments) {

    List<Diagnosis> diagnoses =
        judgments.stream()
            .filter(Judgment.Harmful.class::isInstance)
            .map(judgment -> ((Judgment.Harmful) judgment).diagnosis())
            .toList();
    assertThat(diagnoses.stream().map(Diagnosis::harm).distinct())
        .as("%s: %s", scenario, Set.copyOf(judgments))
        .containsExactlyElementsOf(scenario.getExpectedHarm().stream().toList());
    assertThat(diagnoses)
        .allSatisfy(
            diagnosis -> {
              assertThat(diagnosis.resources()).isNotEmpty();
              assertThat(diagnosis.rootCauses())
                  .containsAnyElementsOf(diagnoses.get(0).rootCauses());
            });
  }

  @Test
  void rejectsInvariantThatIsNotACondition() {
    assertThatThrownBy(
            () -> InvariantEvaluator.of(new Invariant("positive", new Glob("*"), "int(value) + 1")))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("invariant positive");
  }
}
