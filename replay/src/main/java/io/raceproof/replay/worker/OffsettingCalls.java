package io.raceproof.replay.worker;

import io.raceproof.protocol.cluster.LaterCalls;
import io.raceproof.protocol.cluster.OperationSource;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.replay.plan.Events;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Tests whether production has offset one of a race's effects, as a refund does that names one of
 * two charges. A call that follows each of them, such as a capture, offsets none.
 *
 * @param known the results of earlier searches
 */
record OffsettingCalls(
    OperationSource operations,
    List<LaterCalls> known,
    Candidate candidate,
    Certificate certificate) {

  /** Returns {@code assessment}, unwitnessed if an offset exists or cannot be ruled out so far. */
  Assessment completeAssessment(Assessment assessment) throws IOException {
    List<Event> effects = listBlamedEffects();
    if (effects.size() < 2) {
      return assessment;
    }
    List<LaterCalls> found =
        new LaterCallSearch(operations, candidate, certificate.declarations())
            .searchCalls(effects, known, /* complete= */ false, List.of());
    Optional<String> offset =
        found.stream().map(LaterCalls::routeHash).distinct().count() == found.size()
            // The duplicates went to different routes, as after a failover.
            ? LaterCalls.findRouteOfSome(found)
            : LaterCalls.findOffsettingRoute(found);
    if (offset.isPresent()) {
      return assessment.markOffset(LaterCalls.describeOffset(offset.get()));
    }
    return found.stream().anyMatch(LaterCalls::hasGap)
        ? assessment.markUnwitnessed(LaterCalls.GAP_REASON)
        : assessment;
  }

  /** The certificate's calls may be minimized, so their recorded counterparts supply the ids. */
  private List<Event> listBlamedEffects() {
    List<RunStep> steps = certificate.suspect().steps();
    return certificate.marks().keySet().stream()
        .map(steps::get)
        .filter(
            step ->
                step.event().kind() == EventKind.CALL && step.execution() != RunStep.Execution.LIVE)
        .map(RunStep::event)
        .flatMap(
            call ->
                candidate.findTrace(call.position().traceId()).stream()
                    .flatMap(trace -> trace.events().stream())
                    .filter(
                        event ->
                            event.kind() == EventKind.CALL && event.site().equals(call.site())))
        .filter(Events::isHttpExchange)
        .distinct()
        .toList();
  }
}
