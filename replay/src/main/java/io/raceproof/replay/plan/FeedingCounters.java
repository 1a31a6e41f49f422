package io.raceproof.replay.plan;

import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.stores.api.StoreDrivers;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the counters whose results may decide the values with which two actors overwrite one key.
 * Each of those commands is atomic, but the writes can reverse the order of the increments.
 *
 * @param counters the keys of those counters
 * @param targets the keys that are overwritten
 */
record FeedingCounters(Set<Resource> counters, Set<Resource> targets) {
  /** Considers only the required events of {@code source}, so that other signatures stay sliced. */
  static FeedingCounters find(PlanSource source, Scope scope) {
    FeedingCounters found = new FeedingCounters(new LinkedHashSet<>(), new LinkedHashSet<>());
    if (source.eventsByActor().size() < 3) {
      return found;
    }
    for (Overwrite first : listOverwrites(source, 0)) {
      for (Overwrite second : listOverwrites(source, 1)) {
        if (first.resource.overlaps(second.resource)) {
          CounterResult.streamPairs(first.actorEvents, second.actorEvents)
              .filter(pair -> !pair.getKey().equals(first.resource.withoutField()))
              .filter(
                  pair ->
                      first.mayDependOn(pair.first(), second, source.recording(), scope)
                          && second.mayDependOn(pair.second(), first, source.recording(), scope))
              .forEach(
                  pair -> {
                    found.counters.add(pair.getKey());
                    found.targets.add(first.resource.withoutField());
                  });
        }
      }
    }
    return found;
  }

  private static List<Overwrite> listOverwrites(PlanSource source, int actor) {
    List<Event> events = source.eventsByActor().get(actor);
    return InertKeys.streamUses(source.required().stream().filter(events::contains).toList())
        .filter(use -> replacesValue(use.access()))
        .map(use -> new Overwrite(use.event(), use.access().resource(), events))
        .toList();
  }

  private static boolean replacesValue(Access access) {
    return access.type() == AccessType.WRITE || access.type() == AccessType.UPDATE;
  }

  private static Stream<String> streamArguments(Event event) {
    if (event.operation().protocol() == Protocol.HTTP) {
      return HttpFields.parseRequest(event).values().stream();
    }
    return Stream.of(
        StoreDrivers.findStoreDriver(event.operation().protocol())
            .filter(driver -> event.kind() == EventKind.COMMAND)
            .map(driver -> driver.describeOperation(event))
            .orElseGet(() -> event.operation().request().toUtf8()));
  }

  private static Stream<String> streamResults(Event event) {
    return Events.isHttpExchange(event)
        ? HttpFields.parseResponse(event).values().stream()
        : StoreDrivers.findStoreDriver(event.operation().protocol()).stream()
            .filter(driver -> event.kind() == EventKind.COMMAND)
            .map(driver -> driver.describeResult(event));
  }

  private record Overwrite(Event event, Resource resource, List<Event> actorEvents) {
    /**
     * A value that is no copy may be computed from the result, if its handler or a caller received
     * that. Nearly every handler of a slice counts its requests by one, so such a counter feeds
     * only the values that originate in its handler.
     */
    boolean mayDependOn(CounterResult result, Overwrite other, Recording recording, Scope scope) {
      if (result.isCopiedBy(event)) {
        return true;
      }
      Event handler = recording.findEnclosingEntry(result.event()).orElse(event);
      return result.precedes(event)
          && isBlind()
          && ((recording.streamEnclosingEntries(event).anyMatch(handler::equals)
                  ? (scope == Scope.WHOLE && !result.isLength())
                      || !result.increment().isUnitIncrement()
                  : result.isReturnedBy(handler))
              || originatesIn(handler, other, recording));
    }

    /**
     * Whether {@code handler} emits a word that it did not get, and that only this write stores.
     */
    private boolean originatesIn(Event handler, Overwrite other, Recording recording) {
      if (event.accesses().stream()
          .anyMatch(access -> access.after().isTimeNear(event.position().startMicros()))) {
        return false;
      }
      List<Event> steps =
          actorEvents.stream()
              .filter(step -> step.kind() == EventKind.COMMAND || step.kind() == EventKind.CALL)
              .filter(step -> step.equals(event) || !Events.precedes(event, step))
              .filter(step -> recording.findEnclosingEntry(step).equals(Optional.of(handler)))
              .toList();
      Set<String> words = Tokens.collectWords(streamArguments(event));
      words.removeAll(Tokens.collectWords(streamArguments(other.event)));
      words.removeAll(Tokens.collectWords(streamArguments(handler)));
      words.removeAll(
          Tokens.collectWords(
              steps.stream()
                  .filter(step -> Events.precedes(step, event) && !Events.isWrite(step))
                  .flatMap(FeedingCounters::streamResults)));
      return Stream.concat(
              steps.stream().flatMap(FeedingCounters::streamArguments),
              recording.streamEnclosingEntries(event).anyMatch(handler::equals)
                  ? Stream.empty()
                  : streamResults(handler))
          .flatMap(Tokens::streamWords)
          .anyMatch(words::contains);
    }

    private boolean isBlind() {
      return InertKeys.streamUses(actorEvents)
          .noneMatch(
              use ->
                  use.access().type().isRead()
                      && use.access().resource().overlaps(resource)
                      && (use.event().equals(event) || Events.precedes(use.event(), event)));
    }
  }
}
