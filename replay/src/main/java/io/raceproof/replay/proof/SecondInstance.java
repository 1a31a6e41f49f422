package io.raceproof.replay.proof;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Moves the later of two requests to instances of its own, where no lock in memory guards it. */
final class SecondInstance {
  private SecondInstance() {}

  /**
   * Returns nothing unless both requests of {@code pair} ran in one of {@code replicatedServices}.
   */
  static Optional<Candidate> moveRequest(
      Candidate candidate, ReplayPlan pair, List<String> replicatedServices) {
    List<Event> roots = pair.actors().roots();
    if (roots.size() != 2 || !roots.stream().allMatch(Events::isHttpExchange)) {
      return Optional.empty();
    }
    Set<Origin> shared =
        pair.eventsByActor().get(0).stream()
            .filter(pair.liveSet()::contains)
            .map(Event::origin)
            .filter(origin -> replicatedServices.contains(origin.service()))
            .collect(Collectors.toSet());
    Trace later = pair.recording().getTrace(roots.get(1).position().traceId());
    Trace moved =
        new Trace(
            later.traceId(),
            later.events().stream()
                .map(
                    event ->
                        shared.contains(event.origin())
                            ? event.withOrigin(createReplica(event.origin()))
                            : event)
                .toList());
    return moved.equals(later)
        ? Optional.empty()
        : Optional.of(
            candidate.withTraces(
                candidate.traces().stream()
                    .map(trace -> trace.traceId() == moved.traceId() ? moved : trace)
                    .toList()));
  }

  private static Origin createReplica(Origin origin) {
    return new Origin(
        ~origin.emitterId(),
        origin.service(),
        origin.instanceId() + "-replica",
        origin.buildDigest());
  }
}
