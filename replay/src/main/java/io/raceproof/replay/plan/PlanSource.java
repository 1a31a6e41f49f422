package io.raceproof.replay.plan;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Event;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the live set of any {@link Scope} is derived from.
 *
 * @param eventsByActor each actor's recorded events, and last those that belong to no actor
 * @param required the events that must run in every scope
 * @param callers null unless the actors are entered below their roots
 */
record PlanSource(
    Recording recording,
    List<List<Event>> eventsByActor,
    Declarations declarations,
    Predicate<String> inCatalog,
    List<Event> required,
    @Nullable OmittedCallers callers) {
  boolean canRun(Event event) {
    return canRun(recording, inCatalog, event);
  }

  /** Whether the catalog has every service on the path to {@code event}. */
  static boolean canRun(Recording recording, Predicate<String> inCatalog, Event event) {
    return recording
        .streamEnclosingEntries(event)
        .allMatch(entry -> inCatalog.test(entry.origin().service()));
  }

  List<Event> listEvents() {
    return eventsByActor.stream().flatMap(List::stream).toList();
  }
}
