package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.invariant.InvariantEvaluator;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.config.Invariant;
import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.Severity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class HarmOracleTest {
  static Stream<ModelScenario> streamScenarios() {
    return Stream.of(
            UpdateScenarios.streamAll(),
            CheckScenarios.streamEffects(),
            CheckScenarios.streamChecks(),
            OrderScenarios.streamAll(),
            NoiseScenarios.streamAll(),
            RepeatScenarios.streamAll(),
            FailureScenarios.streamAll(),
            AllocationScenarios.streamAll(),
            SplitScenarios.streamAll())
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void duplicateRowIsReportedOnlyIfItBreaksAReader(boolean readerRequiresOneRow) {
    List<ModelScenario.Request> upserts =
        Stream.of("d41", "d52")
            .map(
                device ->
                    new ModelScenario.Request(
                        "/profile?user=u17&device=" + device,
                        client -> {
                          String existing = client.get("profiles:u17");
                          client.set(
                              "profiles:u17#" + (existing == null ? device : existing), device);
                          return "ok";
                        }))
            .toList();
    ModelLaboratory laboratory = new ModelLaboratory(Map.of(), upserts, false);
    laboratory.setPage(
        "profiles:u17",
        client ->
            String.valueOf(client.get("profiles:u17")).contains(",") && readerRequiresOneRow
                ? "{\"error\":\"not unique\"}"
                : "{\"registered\":true}");
    HarmOracle oracle =
        new HarmOracle(laboratory.createTrial(false), Declarations.NONE, laboratory);

    List<Judgment> judgments =
        laboratory.listInterleavings(List.of()).stream().map(oracle::judgeRun).toList();

    assertThat(judgments.stream().anyMatch(Judgment.Harmful.class::isInstance))
        .as("%s", judgments)
        .isEqualTo(readerRequiresOneRow);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void severityDependsOnTheLastOfManyReaders(boolean lastReaderPays) {
    ModelLaboratory laboratory =
        new ModelLaboratory(
            Map.of("points:7", "100"),
            Stream.of(30, 50)
                .map(
                    amount ->
                        new ModelScenario.Request(
                            "/earn/7/" + amount,
                            client -> {
                              client.set("points:7", client.getNumber("points:7") + amount);
                              return "ok";
                            }))
                .toList(),
            false);
    List<Function<ModelClient, String>> readers =
        new ArrayList<>(Collections.nCopies(70, client -> client.get("points:7")));
    if (lastReaderPays) {
      readers.add(
          client -> {
            client.post("/transfers", "amount=" + client.getNumber("points:7"), "");
            return "ok";
          });
    }
    laboratory.setReaders("points:7", readers);
    Dependency transfers =
        new Dependency(
            new Glob("POST"),
            new Glob("*/transfers"),
            Dependency.Kind.EFFECT,
            Dependency.IdempotencyKey.DEFAULT,
            false);
    HarmOracle oracle =
        new HarmOracle(
            laboratory.createTrial(false),
            new Declarations(List.of(transfers), List.of(), List.of(), Duration.ofSeconds(60)),
            laboratory);

    assertThat(
            laboratory.listInterleavings(List.of()).stream()
                .map(oracle::judgeRun)
                .filter(Judgment.Harmful.class::isInstance)
                .map(judgment -> ((Judgment.Harmful) judgment).diagnosis().severity()))
        .containsOnly(lastReaderPays ? Severity.HIGH : Severity.LOW);
  }

  @Test
  void rejectsInvariantThatIsNotACondition() {
    assertThatThrownBy(
            () -> InvariantEvaluator.of(new Invariant("positive", new Glob("*"), "int(value) + 1")))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("invariant positive");
  }
}
