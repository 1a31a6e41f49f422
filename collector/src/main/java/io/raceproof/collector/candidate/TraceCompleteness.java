package io.raceproof.collector.candidate;

import io.raceproof.analysis.window.Completeness;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.cluster.ServicePatterns;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.event.EntryPoints;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.RedactionKeyIds;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether a witness's windows are complete and whether a trace is whole. */
public final class TraceCompleteness {
  /** How long after a trace's last known event its detached work is still waited for. */
  private static final long SETTLE_MICROS = 250_000;

  private TraceCompleteness() {}

  /** Judges a witness before its traces are known. */
  static Completeness judgeWitness(Witness witness, WindowView view) {
    return judgeWitness(witness, view, List.of());
  }

  /**
   * Judges a witness. If its signature merges many key patterns, {@code traces} reveal the actual
   * ones.
   */
  static Completeness judgeWitness(Witness witness, WindowView view, List<Trace> traces) {
    long patternId = witness.signature().patternId();
    Set<Long> tracePatternIds =
        patternId == Signature.ANY_PATTERN
            ? listPatternIds(traces.stream().flatMap(trace -> trace.events().stream()).toList())
            : Set.of();
    Completeness windows =
        view.judgeWindows(
            witness.startMicros(),
            witness.endMicros(),
            defect ->
                (patternId == Signature.ANY_PATTERN
                        && defect.scope() == WindowDefect.Scope.PATTERNS)
                    ? defect.ids().size() >= ServicePatterns.MAX_PATTERN_COUNT
                        || !Collections.disjoint(defect.ids(), tracePatternIds)
                    : defect.affectsResource(patternId, witness.keyHash()));
    return witness.isUnpaired()
            || (windows.state() == Completeness.State.COMPLETE
                && !witness.missingEvidence().isEmpty())
        ? new Completeness(Completeness.State.INCOMPLETE, witness.missingEvidence())
        : windows;
  }

  /**
   * Judges the windows of a non-empty trace, for its emitters and for the patterns that it
   * accesses. Any emitter may be an unknown callee.
   */
  static Completeness judgeWindows(Trace trace, WindowView view) {
    Set<Long> emitterIds =
        trace.events().stream()
            .map(event -> event.origin().emitterId())
            .collect(Collectors.toSet());
    Set<Long> patternIds = listPatternIds(trace.events());
    boolean unknownCallee = AbsentCallees.of(trace).hasUnknownCallee();
    return view.judgeWindows(
        TraceStart.computeMicros(trace),
        getEndMicros(trace),
        defect ->
            switch (defect.scope()) {
              case ALL -> true;
              case PATTERNS ->
                  unknownCallee
                      || emitterIds.stream().anyMatch(defect::affectsEmitter)
                      || !Collections.disjoint(patternIds, defect.ids());
              case KEYS -> false;
            });
  }

  /** Returns the losses of any emitter that could explain a missing part of a non-empty trace. */
  static List<MissingEvidence> listLosses(Trace trace, WindowView view) {
    return view.judgeWindows(
            TraceStart.computeMicros(trace),
            getEndMicros(trace),
            defect -> defect.scope() != WindowDefect.Scope.KEYS)
        .missingEvidence();
  }

  /**
   * Returns a description of the first event that the other events imply and {@code trace} lacks,
   * or null. Entries and calls are recorded when they end, so it may still be in progress.
   */
  public static @Nullable String findMissingPart(Trace trace) {
    if (trace.findRootEntry().isEmpty()) {
      return "its root entry";
    }
    Map<StepPath, Event> events = new HashMap<>();
    trace.events().forEach(event -> events.put(event.getPath(), event));
    EntryPoints entryPoints = new EntryPoints(trace.events());
    for (Event event : trace.events()) {
      StepPath path = event.getPath();
      if (event.isOutline()) {
        return "the content of step "
            + path
            + ", which "
            + event.origin().service()
            + " withholds until its request responds";
      } else if (event.kind() == EventKind.ENTRY) {
        if (path.depth() > 1
            && !events.containsKey(path.getParent())
            && !entryPoints.isEntryPoint(event)) {
          return "the call to " + event.origin().service() + " at step " + path;
        }
      } else if (!hasEnclosingEntry(event, events)) {
        return "the entry of " + event.origin().service() + " that encloses step " + path;
      }
    }
    return null;
  }

  /** Finds two processes of {@code traces} whose tokens cannot be compared. */
  static Optional<MissingEvidence> findMixedRedactionKeys(List<Trace> traces) {
    Map<Integer, Origin> originsByKeyId = new LinkedHashMap<>();
    for (Trace trace : traces) {
      trace
          .events()
          .forEach(
              event -> originsByKeyId.putIfAbsent(RedactionKeyIds.getId(event), event.origin()));
    }
    originsByKeyId.remove(RedactionKeyIds.NONE);
    return originsByKeyId.size() < 2
        ? Optional.empty()
        : Optional.of(
            new MissingEvidence(
                MissingEvidence.Cause.PARTIAL_TRACE,
                0,
                -1,
                -1,
                originsByKeyId.values().stream()
                        .map(MissingEvidence::formatSubject)
                        .collect(Collectors.joining("and "))
                    + "have different redaction keys, so their values cannot be compared"));
  }

  /** Returns the ids of the accessed patterns, and of the services that accessed them. */
  private static Set<Long> listPatternIds(List<Event> events) {
    return events.stream()
        .filter(event -> !event.accesses().isEmpty())
        .flatMap(
            event ->
                Stream.concat(
                    Stream.of(ServicePatterns.hashService(event.origin().service())),
                    event.accesses().stream()
                        .map(access -> KeyPattern.hashPattern(access.resource().key()))))
        .collect(Collectors.toSet());
  }

  private static long getEndMicros(Trace trace) {
    return trace.events().stream()
            .mapToLong(event -> event.position().endMicros())
            .max()
            .orElseThrow()
        + SETTLE_MICROS;
  }

  private static boolean hasEnclosingEntry(Event event, Map<StepPath, Event> events) {
    for (int depth = event.getPath().depth() - 1; depth >= 0; depth--) {
      Event entry = events.get(event.getPath().getPrefix(depth).appendStep(0));
      if (entry != null && entry.kind() == EventKind.ENTRY) {
        return entry.origin().emitterId() == event.origin().emitterId();
      }
    }
    return false;
  }
}
