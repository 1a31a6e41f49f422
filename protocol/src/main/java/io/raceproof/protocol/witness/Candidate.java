package io.raceproof.protocol.witness;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Trace;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A witness with everything that its replay needs.
 *
 * @param traces the conflicting traces, the related ones, and those linked to them by messages
 * @param missingEvidence empty exactly when the candidate may be replayed
 * @param keptOriginals the words that minimization did not replace, each after its name; null if
 *     the traces are not minimized
 * @param omissions what the collector left out of {@code traces}; a replay can then confirm the
 *     witness, but not dismiss it
 */
public record Candidate(
    Witness witness,
    List<Trace> traces,
    List<MissingEvidence> missingEvidence,
    @Nullable List<String> keptOriginals,
    List<String> omissions) {
  /** Release 0.1.0 stored no {@code omissions}. */
  public Candidate {
    omissions = Objects.requireNonNullElse(omissions, List.of());
  }

  public Candidate(Witness witness, List<Trace> traces, List<MissingEvidence> missingEvidence) {
    this(witness, traces, missingEvidence, null, List.of());
  }

  public Candidate withTraces(List<Trace> replacement) {
    return new Candidate(witness, replacement, missingEvidence, keptOriginals, omissions);
  }

  public Candidate withKeptOriginals(List<String> originals) {
    return new Candidate(witness, traces, missingEvidence, originals, omissions);
  }

  /** Returns a copy with {@code events} of other traces, which form traces without a root entry. */
  public Candidate withEvents(List<Event> events) {
    List<Trace> allTraces = new ArrayList<>(traces);
    events.stream()
        .distinct()
        .collect(
            Collectors.groupingBy(
                event -> event.position().traceId(), LinkedHashMap::new, Collectors.toList()))
        .forEach((traceId, part) -> allTraces.add(new Trace(traceId, part)));
    return withTraces(allTraces);
  }

  public Map<String, String> getBuildDigests() {
    Map<String, String> digests = new TreeMap<>();
    traces.forEach(
        trace ->
            trace
                .events()
                .forEach(
                    event -> digests.put(event.origin().service(), event.origin().buildDigest())));
    return digests;
  }

  /**
   * Returns a copy that is replayed on the builds in {@code digests}, by service, instead of the
   * recorded ones. The origins that {@code isPinned} accepts keep theirs.
   */
  public Candidate withBuildDigests(Map<String, String> digests, Predicate<Origin> isPinned) {
    UnaryOperator<Event> replaceBuild =
        event -> {
          Origin origin = event.origin();
          return isPinned.test(origin)
              ? event
              : event.withOrigin(
                  new Origin(
                      origin.emitterId(),
                      origin.service(),
                      origin.instanceId(),
                      digests.getOrDefault(origin.service(), origin.buildDigest())));
        };
    return digests.isEmpty()
        ? this
        : new Candidate(
            witness,
            traces.stream()
                .map(
                    trace ->
                        new Trace(
                            trace.traceId(), trace.events().stream().map(replaceBuild).toList()))
                .toList(),
            missingEvidence,
            null,
            omissions);
  }

  public Optional<Trace> findTrace(long traceId) {
    return traces.stream().filter(trace -> trace.traceId() == traceId).findFirst();
  }

  public Optional<Event> findEvent(EventId id) {
    return findTrace(id.traceId()).flatMap(trace -> trace.findEvent(id.path()));
  }
}
