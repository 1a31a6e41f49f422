package io.raceproof.replay.proof;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.Events;
import io.raceproof.stores.api.Seed;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds two commands that a server may interleave, although each is one step of a schedule.
 *
 * @param recorded events whose commands count even if a run performs them in two steps
 */
record OverlappingCommands(Seed seed, List<Event> recorded) {
  Optional<Verdict.Inconclusive> findDoubt(Run run) {
    List<Event> events = run.streamEvents().toList();
    if (Stream.concat(events.stream(), recorded.stream())
        .noneMatch(OverlappingCommands::readsAndWrites)) {
      return Optional.empty();
    }
    List<EventId> ids = events.stream().map(Event::getId).toList();
    return seed.findUnknownReads(events).stream()
        .filter(
            read ->
                read.concurrentWrite() != null
                    && mayOverlap(
                        run.steps(),
                        ids.indexOf(read.concurrentWrite()),
                        ids.indexOf(read.command())))
        .findFirst()
        .map(read -> new Verdict.Inconclusive(read.reason(), read.remedy()));
  }

  private static boolean readsAndWrites(Event event) {
    return Events.isWrite(event)
        && event.accesses().stream().anyMatch(access -> access.type() == AccessType.READ);
  }

  /** A conflict between the two steps, such as a lock's release and acquisition, orders them. */
  private static boolean mayOverlap(List<RunStep> steps, int firstIndex, int secondIndex) {
    int firstActor = steps.get(firstIndex).actorIndex();
    int secondActor = steps.get(secondIndex).actorIndex();
    return firstActor != secondActor
        && Math.min(firstActor, secondActor) >= 0
        && IntStream.range(firstIndex + 1, secondIndex)
            .filter(index -> steps.get(index).actorIndex() == firstActor)
            .noneMatch(
                index ->
                    steps.subList(index, secondIndex).stream()
                        .filter(step -> step.actorIndex() == secondActor)
                        .anyMatch(step -> Events.conflict(steps.get(index).event(), step.event())));
  }
}
