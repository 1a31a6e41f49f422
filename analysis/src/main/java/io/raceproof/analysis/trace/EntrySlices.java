package io.raceproof.analysis.trace;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.EntryPoints;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.http.W3cTraceIds;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Enters a witness's traces at their entry points. Each becomes the root of a trace, and all above
 * it belongs to the outside, like a client. A harm of the slices then does not depend on what an
 * unwatched hop does with their responses. Their harmlessness says nothing of the callers.
 */
public final class EntrySlices {
  private EntrySlices() {}

  /**
   * Returns nothing if no access of the witness lies behind an entry point that holds all of its
   * trace's work on the key.
   */
  public static Optional<Candidate> sliceCandidate(Candidate candidate) {
    Witness witness = candidate.witness();
    List<Event> accesses = listAccesses(candidate);
    List<Event> events = listEvents(candidate);
    List<Event> roots = listEntryPoints(candidate);
    if (accesses.size() < 2 || roots.isEmpty()) {
      return Optional.empty();
    }
    List<Event> sliced =
        events.stream()
            .map(event -> roots.contains(event) ? copyTraceHint(event, candidate) : event)
            .map(event -> moveEvent(event, roots))
            .toList();
    Event first = moveEvent(accesses.get(0), roots);
    Event second = moveEvent(accesses.get(1), roots);
    Set<Long> callerTraceIds =
        roots.stream().map(root -> root.position().traceId()).collect(Collectors.toSet());
    // A caller that uses the key may check, repair or compensate.
    if (first.position().traceId() == second.position().traceId()
        || sliced.stream()
            .anyMatch(
                event ->
                    callerTraceIds.contains(event.position().traceId())
                        && event.accesses().stream()
                            .anyMatch(
                                access -> access.resource().hashKey() == witness.keyHash()))) {
      return Optional.empty();
    }
    List<Trace> traces = new ArrayList<>();
    sliced.stream()
        .filter(event -> !callerTraceIds.contains(event.position().traceId()))
        .collect(
            Collectors.groupingBy(
                event -> event.position().traceId(), LinkedHashMap::new, Collectors.toList()))
        .forEach((traceId, part) -> traces.add(new Trace(traceId, part)));
    return Optional.of(
        new Candidate(
            witness.withEventIds(first.getId(), second.getId()),
            traces,
            candidate.missingEvidence(),
            candidate.keptOriginals(),
            candidate.omissions()));
  }

  /** Whether the witness's accesses lie behind two entry points of one call or message. */
  public static boolean shareSender(Candidate candidate) {
    EntryPoints entryPoints = new EntryPoints(listEvents(candidate));
    List<Event> entries = listEntryPoints(candidate);
    return entries.size() == 2
        && entryPoints.findSender(entries.get(0)).equals(entryPoints.findSender(entries.get(1)));
  }

  /** Lists the innermost entry points that enclose the witness's accesses. */
  private static List<Event> listEntryPoints(Candidate candidate) {
    List<Event> events = listEvents(candidate);
    EntryPoints entryPoints = new EntryPoints(events);
    return listAccesses(candidate).stream()
        .flatMap(
            access ->
                events.stream()
                    .filter(entry -> entryPoints.isEntryPoint(entry) && encloses(entry, access))
                    .max(Comparator.comparingInt(entry -> entry.getPath().depth()))
                    .stream())
        .distinct()
        .toList();
  }

  private static List<Event> listAccesses(Candidate candidate) {
    return Stream.of(candidate.witness().first(), candidate.witness().second())
        .flatMap(id -> candidate.findEvent(id).stream())
        .toList();
  }

  private static List<Event> listEvents(Candidate candidate) {
    return candidate.traces().stream().flatMap(trace -> trace.events().stream()).toList();
  }

  /**
   * Returns {@code event} as a step of its trace once {@code entry} is that trace's root, or
   * nothing if it lies outside {@code entry}.
   */
  public static Optional<Event> moveBelowRoot(Event event, Event entry) {
    return Optional.of(event)
        .filter(inner -> encloses(entry, inner))
        .map(inner -> Subtrees.moveToTrace(inner, entry, entry.position().traceId()));
  }

  /** Keeps the W3C trace id with which the client's request arrived. */
  private static Event copyTraceHint(Event entry, Candidate candidate) {
    Operation operation = entry.operation();
    return candidate
        .findTrace(entry.position().traceId())
        .flatMap(Trace::findRootEntry)
        .filter(root -> W3cTraceIds.findId(root).isPresent() && operation.seedHints().isEmpty())
        .map(
            root ->
                operation.withContent(
                    operation.request(), operation.response(), root.operation().seedHints()))
        .map(entry::withOperation)
        .orElse(entry);
  }

  private static Event moveEvent(Event event, List<Event> roots) {
    return roots.stream()
        .filter(root -> encloses(root, event))
        .max(Comparator.comparingInt(root -> root.getPath().depth()))
        .map(
            root ->
                Subtrees.moveToTrace(
                    event,
                    root,
                    Hashing.combineHashes(
                        root.position().traceId(), Hashing.hashText(root.getPath().toString()))))
        .orElse(event);
  }

  private static boolean encloses(Event entry, Event event) {
    return entry.position().traceId() == event.position().traceId()
        && event.getPath().isInside(entry.getPath().getParent());
  }
}
