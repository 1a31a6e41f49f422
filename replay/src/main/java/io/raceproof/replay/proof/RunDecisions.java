package io.raceproof.replay.proof;

import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.ResponseShapes;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares runs by their writes, their calls other than reads, and the replies to those calls and
 * to clients. A cache in memory changes none of these.
 */
record RunDecisions(ReplayPlan plan) {
  /** {@code replyShape} is empty unless the step is an HTTP exchange. */
  record Decision(String stepKey, Map<String, String> replyShape) {}

  boolean areEqual(Run first, Run second) {
    return collectDecisions(first.steps().stream())
        .equals(collectDecisions(second.steps().stream()));
  }

  /** Whether {@code whole}, which has more services live, makes each decision of {@code sliced}. */
  boolean areRepeated(Run sliced, Run whole) {
    return collectDecisions(whole.steps().stream())
        .containsAll(collectDecisions(streamCountedSteps(sliced)));
  }

  /** Collects the decisions of {@code wholeRuns} that none of {@code slicedRuns} makes. */
  Set<Decision> collectAdded(Collection<Run> wholeRuns, Collection<Run> slicedRuns) {
    Set<Decision> known = collectDecisions(slicedRuns.stream().flatMap(this::streamCountedSteps));
    return collectDecisions(wholeRuns.stream().flatMap(this::streamCountedSteps)).stream()
        .filter(decision -> !known.contains(decision))
        .collect(Collectors.toSet());
  }

  /** Which actor fills a shared cache depends on the order. */
  private Stream<RunStep> streamCountedSteps(Run run) {
    return run.steps().stream().filter(step -> plan.isCounted(step.event()));
  }

  private Set<Decision> collectDecisions(Stream<RunStep> steps) {
    return steps
        .filter(
            step ->
                step.event().kind() == EventKind.CALL
                    ? !Events.isReadingCall(step.event(), plan.declarations())
                    : Events.isWrite(step.event())
                        || step.execution() == RunStep.Execution.INJECTED)
        .map(
            step ->
                new Decision(
                    step.stepKey(),
                    Events.isHttpExchange(step.event())
                        ? ResponseShapes.describeShape(step.event())
                        : Map.of()))
        .collect(Collectors.toSet());
  }
}
