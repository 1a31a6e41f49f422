package io.raceproof.analysis.trace;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.event.EntryPoints;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Decides, from whole traces, the order that labels omit behind an unwatched hop. Each random relay
 * step becomes the step that an agent in the hop would have taken, so labels are exact again:
 *
 * <ul>
 *   <li>The requests of one sender are numbered by their starts.
 *   <li>A request follows those that had been answered when it started. The others are unjoined.
 *   <li>A request that was answered after the sender, or whose sender is a message, is detached.
 * </ul>
 *
 * An order that clock uncertainty allows is kept, so that no schedule can rest on its reversal.
 */
public final class RelayedRequests {
  private final IndirectCallees indirectCallees;
  private final List<Event> events;
  private final Map<EventId, Integer> indexesByRecordedId = new HashMap<>();
  private boolean orderUncertain;

  public RelayedRequests(Trace recorded) {
    indirectCallees = new IndirectCallees(recorded);
    Trace trace = indirectCallees.moveCallees();
    events = new ArrayList<>(trace.events());
    EntryPoints entryPoints = new EntryPoints(trace.events());
    // An inner sender's path changes only after its own requests have moved.
    for (int index = events.size() - 1; index >= 0; index--) {
      Event sender = trace.events().get(index);
      indexesByRecordedId.put(sender.getId(), index);
      List<Event> entries = entryPoints.listEntries(sender);
      if (!entries.isEmpty()) {
        orderEntries(sender, entries);
      }
    }
  }

  /** Returns {@code candidate} with exact labels, and its witness with their paths. */
  public static Candidate orderCandidate(Candidate candidate) {
    Witness witness = candidate.witness();
    List<Trace> traces = new ArrayList<>();
    List<String> omissions = new ArrayList<>(candidate.omissions());
    for (Trace trace : candidate.traces()) {
      RelayedRequests requests = new RelayedRequests(trace);
      traces.add(new Trace(trace.traceId(), requests.events));
      witness =
          witness.withEventIds(requests.moveId(witness.first()), requests.moveId(witness.second()));
      if (requests.orderUncertain
          && witness.first().traceId() == trace.traceId()
          && witness.second().traceId() == trace.traceId()) {
        omissions.add("the order of an unwatched hop's requests, which clock uncertainty hides");
      }
    }
    return new Candidate(
        witness, traces, candidate.missingEvidence(), candidate.keptOriginals(), omissions);
  }

  public static Trace orderTrace(Trace trace) {
    return new Trace(trace.traceId(), new RelayedRequests(trace).events);
  }

  private EventId moveId(EventId id) {
    Integer index = indexesByRecordedId.get(indirectCallees.moveId(id));
    return index == null ? id : events.get(index).getId();
  }

  private record Move(StepPath branch, List<StepPath> unjoined) {}

  private void orderEntries(Event sender, List<Event> entries) {
    Map<Boolean, List<Event>> entriesByAwaited =
        entries.stream()
            .sorted(Comparator.comparingLong(entry -> entry.position().startMicros()))
            .collect(
                Collectors.partitioningBy(
                    entry ->
                        EntryPoints.isAwaited(entry, sender)
                            && mayEndBefore(entry, sender, sender.position().endMicros())));
    Map<Event, StepPath> newBranches = new LinkedHashMap<>();
    Map<StepPath, Move> movesByBranch = new HashMap<>();
    for (boolean awaited : List.of(true, false)) {
      StepPath parent =
          awaited ? sender.getPath() : sender.getPath().appendStep(StepPath.DETACHED_STEP);
      int step = 1;
      for (Event entry : entriesByAwaited.getOrDefault(awaited, List.of())) {
        List<StepPath> unjoined =
            newBranches.entrySet().stream()
                .filter(
                    earlier ->
                        !mayEndBefore(earlier.getKey(), entry, entry.position().startMicros()))
                .map(Map.Entry::getValue)
                .limit(Label.MAX_UNJOINED_COUNT)
                .toList();
        StepPath branch = parent.appendStep(step++);
        newBranches.put(entry, branch);
        movesByBranch.put(entry.getPath().getParent(), new Move(branch, unjoined));
      }
    }
    events.replaceAll(event -> moveEvent(event, sender.getPath().depth(), movesByBranch));
  }

  private static Event moveEvent(Event event, int senderDepth, Map<StepPath, Move> movesByBranch) {
    for (int depth = senderDepth + 1;
        depth <= senderDepth + 2 && depth < event.getPath().depth();
        depth++) {
      StepPath branch = event.getPath().getPrefix(depth);
      Move move = movesByBranch.get(branch);
      if (move != null) {
        return Subtrees.replaceLabels(
            event, label -> Subtrees.moveLabel(label, branch, move.branch, move.unjoined));
      }
    }
    return event;
  }

  /** Whether {@code entry} may have been answered by {@code micros}, a time of {@code other}. */
  private boolean mayEndBefore(Event entry, Event other, long micros) {
    long excessMicros = entry.position().endMicros() - micros;
    boolean possible = excessMicros <= entry.getUncertaintyMicros(other);
    orderUncertain |= possible && excessMicros > 0;
    return possible;
  }
}
