package io.raceproof.replay.slice;

import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.HttpFields;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.ResponseShapes;
import io.raceproof.stores.api.StoreDrivers;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
  boolean isSymmetric() {
    return cut.paths().stream()
            .map(path -> path.stream().map(Event::site).toList())
            .distinct()
            .count()
        == 1;
  }

  /**
   * Whether each value that the actors take from their entry's request to the contested key is the
   * client's. A proof's "own data" and "entity" are then the same for the whole traces.
   */
  boolean forwardsClientData() {
    ReplayPlan plan = cut.plan();
    for (int actor : plan.listActors()) {
      Set<String> words =
          Tokens.collectWords(
              plan.eventsByActor().get(actor).stream()
                  .filter(
                      event ->
                          event.accesses().stream()
                              .anyMatch(access -> access.resource().overlaps(plan.contested())))
                  .map(CallerRecord::describeCommand));
      words.retainAll(collectBodyWords(cut.getEntry(actor)));
      if (!collectBodyWords(plan.actors().roots().get(actor)).containsAll(words)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Whether the claims of {@code certificate} hold whatever the omitted code does: every run gives
   * it the same responses, and it decides nothing by the order on a key of its own.
   */
  boolean isIndependent(Certificate certificate) {
    return hasInvariantResponses(certificate) && !hasOrderDependentHandler();
  }

  /** A caller's reply and work include the subtree's, which may differ between the actors. */
  private boolean hasOrderDependentHandler() {
    ReplayPlan plan = cut.plan();
    Set<Event> omitted = new HashSet<>();
    Set<Event> callers = new HashSet<>();
    for (int actor : plan.listActors()) {
      omitted.addAll(cut.listOmittedEvents(actor));
      callers.addAll(cut.listCallers(actor));
    }
    boolean callersAgree =
        isSymmetric()
            && (haveEqualDecisions(plan.actors().roots()::get, ResponseShapes::describeDecision)
                || !haveEqualDecisions(cut::getEntry, ResponseShapes::describeCertainDecision));
    return plan.liveSet().listOrderDependentCommands().stream()
        .filter(omitted::contains)
        .anyMatch(
            command ->
                !callersAgree
                    || plan.recording()
                        .findEnclosingEntry(command)
                        .filter(callers::contains)
                        .isEmpty());
  }

  private boolean haveEqualDecisions(
      IntFunction<Event> entriesByActor,
      BiFunction<Event, List<Event>, Map<String, String>> describer) {
    return cut.plan().listActors().stream()
            .filter(actor -> Events.isHttpExchange(entriesByActor.apply(actor)))
            .map(
                actor ->
                    describer.apply(
                        entriesByActor.apply(actor), cut.plan().eventsByActor().get(actor)))
            .distinct()
            .count()
        <= 1;
  }

  /** Whether every run of {@code certificate} tells each caller the same, apart from numbers. */
  private static boolean hasInvariantResponses(Certificate certificate) {
    List<Map.Entry<Integer, Map<String, String>>> expected =
        streamResponses(certificate.suspect()).toList();
    return certificate.references().stream()
        .flatMap(CallerRecord::streamResponses)
        .allMatch(expected::contains);
  }

  private static Stream<Map.Entry<Integer, Map<String, String>>> streamResponses(Run run) {
    return run.steps().stream()
        .filter(step -> step.execution() == RunStep.Execution.INJECTED)
        .filter(step -> Events.isHttpExchange(step.event()))
        .map(step -> Map.entry(step.actorIndex(), ResponseShapes.describeShape(step.event())));
  }

  /** The encoded request also has lengths and counts, which are no data. */
  private static String describeCommand(Event event) {
    return StoreDrivers.findDriver(event.operation().protocol())
        .map(driver -> driver.describeOperation(event))
        .orElseGet(() -> event.operation().request().toUtf8());
  }

  /** Omits the constant words of the route. */
  private static Set<String> collectBodyWords(Event entry) {
    if (!Events.isHttpExchange(entry)) {
      return Tokens.collectWords(entry.operation().request().toUtf8());
    }
    Set<String> words = Tokens.collectWords(HttpFields.parseRequest(entry).values().stream());
    words.removeAll(Tokens.collectWords(entry.site().endpoint()));
    return words;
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
