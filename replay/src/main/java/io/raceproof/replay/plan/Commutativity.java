package io.raceproof.replay.plan;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Increment;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.stores.api.StoreDrivers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Recognizes recorded commands whose order cannot change an outcome, so that they need no replay.
 */
public final class Commutativity {
  private Commutativity() {}

  /**
   * Whether all conflicting commands of two actors on {@code key} add to it, or are byte for byte
   * the same blind write, and neither actor may have decided one increment by another's result. A
   * trim that can remove nothing is no conflict.
   */
  public static boolean commuteOn(Resource key, List<Event> firstActor, List<Event> secondActor) {
    if (onlyAppend(key, firstActor, secondActor)) {
      return true;
    }
    if (Stream.of(firstActor, secondActor)
        .anyMatch(actor -> incrementsAtTwoSites(key, actor) || variesAmount(key, actor))) {
      return false;
    }
    for (Event first : firstActor) {
      for (Access access : streamAccesses(first, key).toList()) {
        if (!secondActor.stream().allMatch(second -> commutesWith(first, access, second))) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean onlyAppend(Resource key, List<Event> firstActor, List<Event> secondActor) {
    List<List<Event>> commandsByActor =
        Stream.of(firstActor, secondActor)
            .map(
                actor ->
                    actor.stream()
                        .filter(event -> streamAccesses(event, key).findAny().isPresent())
                        .toList())
            .toList();
    if (commandsByActor.stream().anyMatch(List::isEmpty)) {
      return false;
    }
    Protocol protocol = commandsByActor.get(0).get(0).operation().protocol();
    return StoreDrivers.findStoreDriver(protocol)
        .filter(driver -> driver.onlyAppends(key, commandsByActor))
        .isPresent();
  }

  private static boolean variesAmount(Resource key, List<Event> actor) {
    Map<Resource, Increment> latestIncrements = new HashMap<>();
    for (Access access : actor.stream().flatMap(event -> streamAccesses(event, key)).toList()) {
      if (access.type() == AccessType.INCREMENT) {
        Increment increment = new Increment(access.before(), access.after());
        Increment previous = latestIncrements.put(access.resource(), increment);
        if (previous != null && previous.mayDecide(increment)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean incrementsAtTwoSites(Resource key, List<Event> actor) {
    return actor.stream()
            .filter(
                event ->
                    streamAccesses(event, key)
                        .anyMatch(access -> access.type() == AccessType.INCREMENT))
            .map(Event::site)
            .distinct()
            .count()
        > 1;
  }

  /**
   * Whether {@code access}, of {@code first}, commutes with each overlapping access of {@code
   * second}.
   */
  private static boolean commutesWith(Event first, Access access, Event second) {
    return streamAccesses(second, access.resource())
        .filter(other -> !commute(access.type(), other.type()))
        .allMatch(
            other ->
                writesBlindly(access)
                    && writesBlindly(other)
                    && first.operation().request().equals(second.operation().request()));
  }

  /** Whether two such accesses leave the same number, or the same elements, in either order. */
  public static boolean commute(AccessType first, AccessType second) {
    return first == second
        && (first == AccessType.READ
            || first == AccessType.APPEND
            || first == AccessType.INCREMENT);
  }

  public static boolean commute(Event first, Event second) {
    return !Events.hasAccessPair(
        first,
        second,
        (access, other) ->
            access.resource().overlaps(other.resource()) && !commute(access.type(), other.type()));
  }

  private static boolean writesBlindly(Access access) {
    return !access.type().isRead();
  }

  private static Stream<Access> streamAccesses(Event event, Resource resource) {
    return event.accesses().stream().filter(access -> access.resource().overlaps(resource));
  }
}
