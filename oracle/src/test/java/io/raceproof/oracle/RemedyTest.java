package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.config.Invariant;
import io.raceproof.protocol.config.ResourceDeclaration;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Applies each declaration that an undecided judgment prints, and judges the scenario again. */
class RemedyTest {
  private static final Pattern KEYS = Pattern.compile("keys: \"([^\"]*)\"");
  private static final Pattern CALL = Pattern.compile("match: \"(\\w+) ([^\"]*)\"");

  static Stream<ModelScenario> streamScenarios() {
    return Stream.of(
            HarmOracleTest.streamScenarios(),
            ClearanceScenarios.streamRaces(),
            DoubleChargeScenarios.streamUnproven())
        .flatMap(Function.identity());
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("streamScenarios")
  void eachPrintedDeclarationDecidesItsQuestion(ModelScenario scenario) {
    boolean withPages = scenario.getPageSettings().get(0);
    for (String remedy : listRemedies(scenario.judgeAllInterleavings(withPages))) {
      Function<Declarations, List<Judgment>> judge =
          added -> scenario.judgeAllInterleavings(withPages, added);
      if (remedy.contains("kind: business")) {
        assertConfirms(remedy, judge.apply(declareKeys(remedy, ResourceDeclaration.Kind.BUSINESS)));
      }
      if (remedy.contains("kind: effect")) {
        assertConfirms(remedy, judge.apply(declareCall(remedy, Dependency.Kind.EFFECT)));
      }
      if (remedy.contains("kind: bookkeeping")) {
        assertAnswers(
            remedy, judge.apply(declareKeys(remedy, ResourceDeclaration.Kind.BOOKKEEPING)));
      }
      // As the only printed declaration, it must leave no other question.
      if (remedy.contains("kind: bookkeeping}]")) {
        assertThat(judge.apply(declareKeys(remedy, ResourceDeclaration.Kind.BOOKKEEPING)))
            .as(remedy)
            .hasOnlyElementsOfTypes(Judgment.Harmless.class, Judgment.Benign.class);
      }
      if (remedy.contains("kind: query")) {
        assertAnswers(remedy, judge.apply(declareCall(remedy, Dependency.Kind.QUERY)));
      }
      assertThat(remedy)
          .containsAnyOf("resources: [", "dependencies: [", "invariants: [", "wait for");
    }
  }

  @Test
  void undeclaredCallAsksForItsDependency() {
    assertThat(
            listRemedies(DoubleChargeScenarios.createUndeclaredCall().judgeAllInterleavings(false)))
        .singleElement()
        .asString()
        .startsWith("dependencies: [");
  }

  @Test
  void invariantDecidesAHarmThatAMessageMayUndo() {
    ModelScenario scenario = DoubleChargeScenarios.createReportedOversale();
    List<Judgment> undeclared = scenario.judgeAllInterleavings(false);
    assertThat(undeclared).noneMatch(Judgment.Harmful.class::isInstance);
    String remedy = listRemedies(undeclared).get(0);
    assertThat(remedy).startsWith("invariants: [");

    Invariant invariant =
        new Invariant("in_stock", new Glob(findMatch(KEYS, remedy).group(1)), "int(value) >= 0");

    assertConfirms(
        remedy,
        scenario.judgeAllInterleavings(
            false, new Declarations(List.of(), List.of(), List.of(invariant))));
  }

  private static void assertConfirms(String remedy, List<Judgment> judgments) {
    assertThat(judgments).as(remedy).anyMatch(Judgment.Harmful.class::isInstance);
  }

  /** Another difference may then raise a question of its own. */
  private static void assertAnswers(String remedy, List<Judgment> judgments) {
    assertThat(listRemedies(judgments)).doesNotContain(remedy);
  }

  /** A harm in any interleaving decides the finding, which then prints no remedy. */
  private static List<String> listRemedies(List<Judgment> judgments) {
    return judgments.stream().anyMatch(Judgment.Harmful.class::isInstance)
        ? List.of()
        : judgments.stream()
            .filter(Judgment.Undecided.class::isInstance)
            .map(judgment -> ((Judgment.Undecided) judgment).remedy())
            .distinct()
            .toList();
  }

  private static Declarations declareKeys(String remedy, ResourceDeclaration.Kind kind) {
    return new Declarations(
        List.of(),
        KEYS.matcher(remedy)
            .results()
            .map(keys -> new ResourceDeclaration(new Glob(keys.group(1)), kind))
            .toList(),
        List.of());
  }

  private static Declarations declareCall(String remedy, Dependency.Kind kind) {
    Matcher call = findMatch(CALL, remedy);
    return new Declarations(
        List.of(
            new Dependency(
                new Glob(call.group(1)),
                new Glob(call.group(2)),
                kind,
                Dependency.IdempotencyKey.DEFAULT,
                remedy.contains("repeatable: true"))),
        List.of(),
        List.of());
  }

  private static Matcher findMatch(Pattern pattern, String remedy) {
    Matcher matcher = pattern.matcher(remedy);
    assertThat(matcher.find()).as(remedy).isTrue();
    return matcher;
  }
}
