package io.raceproof.replay.stub;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.gate.Comparison;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.TraceBuilder;
import io.raceproof.replay.schedule.ComparedValues;
import io.raceproof.replay.schedule.Feasibility;
import io.raceproof.replay.schedule.RunResult;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DivergentRepliesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{'granted':true}                  | {'granted':false}                 | true",
        "{'state':'won'}                   | {'state':'won','error':'taken'}   | true",
        "{'granted':true}                  | {'granted':true}                  | false",
        "{'id':'ch_3MmlLrLkdIwHu7ix'}      | {'id':'ch_QwErTyUiOpAsDfGh'}      | false",
        "{'user':'ann','note':'for ann'}   | {'user':'bob','note':'for bob'}   | false",
        "{'tags':'gift bulky'}             | {'tags':'bulky gift gift'}        | false",
        "{'tags':'gift bulky'}             | {'tags':'gift'}                   | true",
        "{'at':'2027-01-10T08:00:01Z'}     | {'at':'2027-01-10T08:00:02Z'}     | false"
      })
  void onlyAnotherDecisionCounts(String firstReply, String secondReply, boolean expected) {
    assertThat(findRoute(firstReply, secondReply, List.of()).isPresent()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "Uuag1LuByRx9e6j5/Onim/ru9pO4ZVKnJ2Qz, eftixk72aD6Ap51T+nqcoF/8eFidJG9ZrqPw, false",
    "s=hK3vQ8mZp/wRt/Y7cLx2NdVb9sGa4Q==; Path=/, s=Jw5nXc1Tq+Ab/k8RzM3yHf6uPe0LdA==; Path=/, false",
    "hK3vQ8mZp/wRt/Y7cLx2NdVb granted, Jw5nXc1Tq+Ab/k8RzM3yHf6u refused, true",
    "/claims/3MmlLrLkdIwHu7ix/granted, /claims/9QwErTyUiOpAsDfG/refused, true",
    "http://gate/3MmlLrLkdIwHu7ixQ/granted, http://gate/9QwErTyUiOpAsDfGh/refused, true",
    "seats/claims/1234567/granted, seats/claims/1234567/refused, true"
  })
  void lettersInsideABase64IdAreNoDecision(
      String firstValue, String secondValue, boolean expected) {
    assertThat(
            findRoute("{'ref':'" + firstValue + "'}", "{'ref':'" + secondValue + "'}", List.of())
                .isPresent())
        .isEqualTo(expected);
  }

  @Test
  void numberCountsIfTheCodeBranchesOnIt() {
    assertThat(
            findRoute("{'rank':1}", "{'rank':2}", compareRanks(Comparison.Operator.GREATER, "1")))
        .contains("POST outside:80/claims");
    assertThat(findRoute("{'rank':1}", "{'rank':2}", compareRanks(Comparison.Operator.LESS, "90")))
        .isEmpty();
  }

  private static List<Comparison> compareRanks(Comparison.Operator operator, String limit) {
    return List.of(
        new Comparison(1, 7, operator, "1", limit), new Comparison(2, 7, operator, "2", limit));
  }

  private static Optional<String> findRoute(
      String firstReply, String secondReply, List<Comparison> comparisons) {
    ReplayPlan plan =
        TraceBuilder.planPair(
            createRequest(1, "user=ann&wrapped=true&tags=gift+bulky", firstReply),
            createRequest(2, "user=bob&wrapped=false&tags=bulky+gift+gift", secondReply),
            Declarations.NONE);
    Run serial = TraceBuilder.createSerialRun(plan);
    List<RunStep> steps =
        serial.steps().stream()
            .map(
                step ->
                    step.event().kind() == EventKind.CALL
                        ? new RunStep(
                            step.actorIndex(),
                            step.stepKey(),
                            step.event(),
                            RunStep.Execution.RECORDED)
                        : step)
            .toList();
    RunResult result =
        new RunResult(
            new Run(serial.actorOrder(), steps, serial.finalState()),
            steps,
            List.of(),
            List.of(),
            /* doubt= */ null,
            /* blocked= */ false,
            List.of(),
            Feasibility.FEASIBLE,
            ComparedValues.of(comparisons),
            List.of(),
            /* checkpoint= */ null);
    return new DivergentReplies(plan, result).findRoute();
  }

  private static TraceBuilder createRequest(long traceId, String query, String reply) {
    return new TraceBuilder(traceId, 100, 140)
        .addCall(110, 120, "/claims?" + query, reply.replace('\'', '"'))
        .addAccess(130, AccessType.WRITE, "stock", traceId);
  }
}
