package io.raceproof.replay.slice;

import io.raceproof.analysis.trace.EntrySlices;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.protocol.witness.Witness;
import io.raceproof.replay.plan.Recording;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.SubtreePlanner;
import io.raceproof.stores.api.StoreDrivers;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Removes the outermost callers from a candidate's traces. Each actor then starts at an inner
 * entry, whose caller is its client.
 *
 * @param plan the pair's plan on the whole traces
 * @param paths for each actor, the entries from its root to its new root
 */
record CallerCut(ReplayPlan plan, List<List<Event>> paths) {
  /** Returns the cut at the smallest subtrees that hold the coupled accesses of {@code plan}. */
  static CallerCut findDeepest(ReplayPlan plan) {
    List<Event> anchors = plan.liveSet().listAnchors(plan.contested(), /* withCoupled= */ true);
    return new CallerCut(
        plan,
        plan.listActors().stream()
            .map(actor -> SubtreePlanner.findCommonEntries(plan, actor, anchors))
            .toList());
  }

  /** Returns the most callers that one actor loses. */
  int countCallers() {
    return paths.stream().mapToInt(List::size).max().orElseThrow() - 1;
  }

  CallerCut limitCallers(int callerCount) {
    return new CallerCut(
        plan,
        paths.stream()
            .map(path -> path.subList(0, Math.min(path.size(), callerCount + 1)))
            .toList());
  }

  Event getEntry(int actor) {
    return paths.get(actor).get(paths.get(actor).size() - 1);
  }

  List<Event> listCallers(int actor) {
    return paths.get(actor).subList(0, paths.get(actor).size() - 1);
  }

  /** Lists what {@code actor} recorded outside its new root. */
  List<Event> listOmittedEvents(int actor) {
    return SubtreePlanner.listOmittedEvents(plan, actor, getEntry(actor));
  }

  Candidate applyTo(Candidate candidate) {
    Witness witness = candidate.witness();
    return new Candidate(
        witness.withEventIds(moveId(witness.first()), moveId(witness.second())),
        candidate.traces().stream()
            .map(
                trace ->
                    findEntry(trace.traceId())
                        .map(entry -> moveTrace(trace, entry))
                        .orElseGet(() -> cutTrace(trace, plan.contested()::overlaps)))
            .toList(),
        candidate.missingEvidence(),
        candidate.keptOriginals(),
        candidate.omissions());
  }

  /** Returns the readers of {@code source}, each entered below the omitted services. */
  ReaderSource applyTo(ReaderSource source) {
    return keys -> {
      Set<String> patterns =
          keys.stream().map(StoreDrivers::getPattern).collect(Collectors.toSet());
      return source.findReaders(keys).stream()
          .map(trace -> cutTrace(trace, key -> patterns.contains(StoreDrivers.getPattern(key))))
          .toList();
    };
  }

  private EventId moveId(EventId id) {
    Event event = plan.recording().findEvent(id).orElseThrow();
    return findEntry(id.traceId())
        .flatMap(entry -> EntrySlices.moveBelowRoot(event, entry))
        .orElse(event)
        .getId();
  }

  private Optional<Event> findEntry(long traceId) {
    return plan.listActors().stream()
        .map(this::getEntry)
        .filter(entry -> entry.position().traceId() == traceId)
        .findFirst();
  }

  /** Enters {@code trace} at its first entry outside the omitted services that has all its keys. */
  private Trace cutTrace(Trace trace, Predicate<Resource> keyFilter) {
    Set<String> services =
        plan.listActors().stream()
            .flatMap(actor -> listCallers(actor).stream())
            .map(entry -> entry.origin().service())
            .collect(Collectors.toSet());
    Stream<Event> accesses =
        trace.events().stream()
            .filter(
                event ->
                    event.accesses().stream()
                        .anyMatch(access -> keyFilter.test(access.resource())));
    return SubtreePlanner.findCommonEntries(new Recording(List.of(trace)), accesses).stream()
        .dropWhile(entry -> services.contains(entry.origin().service()))
        .findFirst()
        .map(entry -> moveTrace(trace, entry))
        .orElse(trace);
  }

  private static Trace moveTrace(Trace trace, Event entry) {
    return entry.getPath().depth() == 1
        ? trace
        : new Trace(
            trace.traceId(),
            trace.events().stream()
                .flatMap(event -> EntrySlices.moveBelowRoot(event, entry).stream())
                .toList());
  }
}
