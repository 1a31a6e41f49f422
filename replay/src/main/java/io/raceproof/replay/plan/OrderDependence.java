package io.raceproof.replay.plan;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.ValueSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the commands on shared keys whose handlers may act otherwise in another order of the
 * actors. A stub repeats the reply that production's order gave, so a serial order in which such a
 * handler is stubbed is no reference. A counter whose result refuses the second request is one
 * example: its stub refuses that request even alone.
 */
final class OrderDependence {
  private record Use(int actor, Event event, Access access) {}

  private final Recording recording;
  private final List<List<Event>> eventsByActor;
  private final InertKeys inertKeys;
  private final Map<Resource, List<Use>> usesByKey = new HashMap<>();

  OrderDependence(PlanSource source, InertKeys inertKeys) {
    recording = source.recording();
    eventsByActor = source.eventsByActor().subList(0, source.eventsByActor().size() - 1);
    this.inertKeys = inertKeys;
    for (int actor = 0; actor < eventsByActor.size(); actor++) {
      for (InertKeys.Use use : InertKeys.streamUses(eventsByActor.get(actor)).toList()) {
        usesByKey
            .computeIfAbsent(use.access().resource().withoutField(), key -> new ArrayList<>())
            .add(new Use(actor, use.event(), use.access()));
      }
    }
  }

  /**
   * Actors that took one path to one decision show that their different results decided nothing.
   */
  List<Event> listCommands() {
    boolean diverged = eventsByActor.stream().map(this::describePath).distinct().count() > 1;
    return usesByKey.values().stream()
        .flatMap(List::stream)
        .filter(use -> mayBeGuard(use) || (diverged && mayHaveDecided(use)))
        .map(Use::event)
        .distinct()
        .sorted(Events.BY_START)
        .toList();
  }

  /**
   * Only another actor's run of the same code can show that the result of {@code use} is unused.
   */
  private boolean mayHaveDecided(Use use) {
    List<Use> rivals = listRivals(use);
    List<Use> counterparts =
        rivals.stream().filter(rival -> rival.event.site().equals(use.event.site())).toList();
    return counterparts.isEmpty()
        ? rivals.stream().anyMatch(rival -> rival.access.type().isWrite())
            && !inertKeys.followsCacheMiss(use.event)
        : counterparts.stream()
            .filter(
                other ->
                    !other.event.operation().response().equals(use.event.operation().response()))
            .anyMatch(other -> !describeSequel(other).equals(describeSequel(use)));
  }

  /**
   * If every actor missed a cache fill's key, no recording shows what a hit does. A handler that
   * does not return the value may only test whether the key exists.
   */
  private boolean mayBeGuard(Use fill) {
    Optional<Event> handler = recording.findEnclosingEntry(fill.event);
    List<Use> lookups =
        listRivals(fill).stream().filter(rival -> rival.access.type() == AccessType.READ).toList();
    return fill.access.type().isWrite()
        && inertKeys.isCacheFill(fill.access.resource().withoutField())
        && !lookups.isEmpty()
        && lookups.stream().allMatch(lookup -> lookup.access.before().equals(ValueSummary.ABSENT))
        && CacheFills.streamRepliedValues(handler.stream())
            .noneMatch(fill.access.after()::isKnownEqual);
  }

  private List<Use> listRivals(Use use) {
    return usesByKey.getOrDefault(use.access.resource().withoutField(), List.of()).stream()
        .filter(other -> other.actor != use.actor)
        .filter(other -> other.access.resource().overlaps(use.access.resource()))
        .toList();
  }

  /** Describes the reply of the handler of {@code use}, and its work after that command. */
  private List<Object> describeSequel(Use use) {
    Optional<Event> handler = recording.findEnclosingEntry(use.event);
    return List.of(
        handler.filter(Events::isHttpExchange).map(ResponseShapes::describeOwnContent),
        collectActions(
            eventsByActor.get(use.actor).stream()
                .filter(event -> Events.precedes(use.event, event))
                .filter(
                    event ->
                        handler.stream()
                            .anyMatch(
                                entry -> event.getPath().isInside(entry.getPath().getParent())))));
  }

  private List<Object> describePath(List<Event> events) {
    return List.of(
        collectActions(events.stream()),
        events.stream()
            .filter(event -> event.kind() == EventKind.ENTRY && event.getPath().depth() == 1)
            .filter(Events::isHttpExchange)
            .map(root -> ResponseShapes.describeDecision(root, events))
            .toList());
  }

  private Set<Site> collectActions(Stream<Event> events) {
    return events.filter(inertKeys::isAction).map(Event::site).collect(Collectors.toSet());
  }
}
