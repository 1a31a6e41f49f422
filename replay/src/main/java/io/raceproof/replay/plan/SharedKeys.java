package io.raceproof.replay.plan;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Finds the recorded events that may depend on each other through a key that is not inert. */
final class SharedKeys {
  private record Use(int actor, Event event, Access access) {}

  private final Map<Resource, List<Use>> usesByKey = new HashMap<>();
  private final List<Use> uses = new ArrayList<>();
  private final InertKeys inertKeys;
  private final List<Resource> feedingCounters;

  SharedKeys(List<List<Event>> eventsByActor, InertKeys inertKeys, List<Resource> feedingCounters) {
    this.inertKeys = inertKeys;
    this.feedingCounters = feedingCounters;
    for (int actor = 0; actor < eventsByActor.size(); actor++) {
      for (Event event : eventsByActor.get(actor)) {
        for (Access access : event.accesses()) {
          Use use = new Use(actor, event, access);
          uses.add(use);
          usesByKey
              .computeIfAbsent(access.resource().withoutField(), key -> new ArrayList<>())
              .add(use);
        }
      }
    }
  }

  /** Lists the events that share a key with an event of another actor. */
  List<Event> listCoupledEvents() {
    return uses.stream()
        .filter(use -> streamDependentUses(use.access).anyMatch(other -> other.actor != use.actor))
        .map(Use::event)
        .toList();
  }

  /** Lists the commands that conflict with a command of another actor, on inert keys too. */
  List<Event> listConflictingEvents() {
    return uses.stream()
        .filter(
            use ->
                usesByKey.getOrDefault(use.access.resource().withoutField(), List.of()).stream()
                    .anyMatch(other -> isConflict(use, other)))
        .map(Use::event)
        .distinct()
        .toList();
  }

  /** A delivery's own accesses only take its message from the queue. */
  private static boolean isConflict(Use first, Use second) {
    return first.actor != second.actor
        && !Events.isDelivery(first.event)
        && !Events.isDelivery(second.event)
        && Events.conflict(first.event, second.event);
  }

  /** Streams the events of all actors that share a key with {@code event}. */
  Stream<Event> streamDependents(Event event) {
    return event.accesses().stream().flatMap(this::streamDependentUses).map(Use::event);
  }

  /** Streams the events of {@code actor} that access the key of {@code resource}. */
  Stream<Event> streamAccessors(int actor, Resource resource) {
    return usesByKey.getOrDefault(resource.withoutField(), List.of()).stream()
        .filter(use -> use.actor == actor)
        .map(Use::event);
  }

  long countActors(Resource key) {
    return usesByKey.getOrDefault(key, List.of()).stream().map(Use::actor).distinct().count();
  }

  private Stream<Use> streamDependentUses(Access access) {
    return inertKeys.contains(access.resource())
        ? Stream.empty()
        : usesByKey.getOrDefault(access.resource().withoutField(), List.of()).stream()
            .filter(other -> !areIndependent(access, other.access));
  }

  /** Fleet-wide counters and logs, which everything only adds to, would make every service live. */
  private boolean areIndependent(Access first, Access second) {
    return first.type() == second.type()
        && (first.type() == AccessType.READ
            || ((first.type() == AccessType.APPEND
                    || (first.isUnitIncrement() && second.isUnitIncrement()))
                && !feedingCounters.contains(first.resource().withoutField())));
  }
}
