package io.raceproof.replay.proof;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.Run;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.ResponseShapes;
import io.raceproof.replay.schedule.RunResult;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The actors of a rerun whose bundle lacks their callers. Such a caller may ignore a new refusal,
 * so the new build must give it only responses that the runs of {@code proof} have.
 */
record InnerEntries(ReplayPlan plan, Proof proof) {
  Optional<Verdict> findDoubt(RunHistory history) {
    Certificate certificate = proof.certificate();
    if (certificate == null) {
      return Optional.empty();
    }
    Set<Map<String, String>> knownShapes =
        Stream.concat(Stream.of(certificate.suspect()), certificate.references().stream())
            .flatMap(this::streamResponses)
            .map(ResponseShapes::describeShape)
            .collect(Collectors.toSet());
    return Stream.concat(
            history.listReferences(plan.actors().size()).stream(), history.listSuspects().stream())
        .map(RunResult::run)
        .flatMap(this::streamResponses)
        .filter(entry -> !knownShapes.contains(ResponseShapes.describeShape(entry)))
        .findFirst()
        .map(
            entry ->
                new Verdict.Inconclusive(
                    "The bundle lacks the callers of %s, to which this build gives a new response: %s"
                        .formatted(entry.origin().service(), StepText.describeResult(entry)),
                    "check that the callers handle that response, and delete the report"));
  }

  private Stream<Event> streamResponses(Run run) {
    return run.streamEvents()
        .filter(Events::isHttpExchange)
        .filter(
            event ->
                plan.actors().roots().stream()
                    .anyMatch(root -> root.getId().equals(event.getId()) && hasCaller(root)));
  }

  /** An entry keeps the endpoint id of the client's request when it becomes a trace's root. */
  private static boolean hasCaller(Event root) {
    return root.task().rootEndpointId() != (int) root.site().id();
  }
}
