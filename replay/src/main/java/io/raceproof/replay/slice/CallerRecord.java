package io.raceproof.replay.slice;

import io.raceproof.oracle.outcome.Messages;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Site;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** What production shows of the callers that {@code cut} omits, who cannot react in a replay. */
record CallerRecord(CallerCut cut) {
  /**
   * Whether the callers left the race as it was: none failed its request, and callers with the same
   * code made the same writes, calls and publishes.
   */
  boolean showsNoReaction() {
    List<Integer> actors = cut.plan().listActors();
    return actors.stream()
            .allMatch(
                actor ->
                    cut.listCallers(actor).stream().noneMatch(CallerRecord::hasFailed)
                        || hasFailed(cut.getEntry(actor)))
        && (!isSymmetric() || actors.stream().map(this::collectActions).distinct().count() == 1);
  }

  /** Whether all actors have the same chain of callers. */
  private boolean isSymmetric() {
    return cut.paths().stream()
            .map(path -> path.stream().map(Event::site).toList())
            .distinct()
            .count()
        == 1;
  }

  private Set<Site> collectActions(int actor) {
    return cut.listOmittedEvents(actor).stream()
        .filter(cut.plan().liveSet().getInertKeys()::isAction)
        .map(Event::site)
        .collect(Collectors.toSet());
  }

  private static boolean hasFailed(Event entry) {
    return Messages.decodeResponse(entry).filter(response -> response.status() >= 400).isPresent();
  }
}
