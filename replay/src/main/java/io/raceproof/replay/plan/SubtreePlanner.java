package io.raceproof.replay.plan;

import io.raceproof.analysis.trace.EntrySlices;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.Trace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Enters a plan's actors below their callers, at a subtree that holds their coupled accesses. */
public final class SubtreePlanner {
  private SubtreePlanner() {}

  /**
   * Plans the smallest subtrees of {@code parent}, a slice, with {@code callerCount} more callers
   * each. Returns nothing if that omits no more than {@code parent} or a lower count does.
   */
  public static Optional<ReplayPlan> planSubtrees(ReplayPlan parent, int callerCount) {
    if (!canEnter(parent)) {
      return Optional.empty();
    }
    boolean inert = parent.liveSet().getInertKeys().contains(parent.contested());
    List<Event> anchors = parent.liveSet().listAnchors(parent.contested(), !inert);
    List<List<Event>> paths =
        parent.listActors().stream()
            .map(actor -> findCommonEntries(parent, actor, anchors))
            .toList();
    int minDepth = inert && callerCount == 0 ? 1 : callerCount + 2;
    if (paths.stream().allMatch(path -> path.size() < minDepth)) {
      return Optional.empty();
    }
    return Optional.of(
        createPlan(
            parent,
            paths.stream()
                .map(path -> path.subList(0, Math.max(1, path.size() - callerCount)))
                .toList(),
            anchors,
            inert));
  }

  /** Whether the actors of {@code plan} are single traces whose order no caller has fixed. */
  public static boolean canEnter(ReplayPlan plan) {
    return plan.actors() instanceof ActorSet.Traces
        && plan.actors().followUps().isEmpty()
        && plan.issueOrder().isEmpty();
  }

  /** Lists the entries that enclose all {@code anchors} of {@code actor}, from its root down. */
  public static List<Event> findCommonEntries(ReplayPlan plan, int actor, List<Event> anchors) {
    Event root = plan.actors().roots().get(actor);
    Set<EventId> ownIds =
        plan.eventsByActor().get(actor).stream().map(Event::getId).collect(Collectors.toSet());
    List<Event> entries =
        findCommonEntries(
            plan.recording(),
            anchors.stream()
                .filter(anchor -> ownIds.contains(anchor.getId()))
                .map(anchor -> findCause(plan.recording(), anchor, root)));
    return entries.isEmpty() ? List.of(root) : entries;
  }

  /** Lists the entries that enclose all {@code events} of one trace, and that a run can start. */
  public static List<Event> findCommonEntries(Recording recording, Stream<Event> events) {
    return events
        .map(event -> recording.streamEnclosingEntries(event).toList())
        .reduce((first, second) -> first.stream().takeWhile(second::contains).toList())
        .orElse(List.of())
        .stream()
        .takeWhile(
            entry -> entry.getPath().depth() == 1 || entry.operation().protocol() == Protocol.HTTP)
        .toList();
  }

  /** Lists the events of {@code actor} that neither lie in {@code entry} nor follow from it. */
  public static List<Event> listOmittedEvents(ReplayPlan plan, int actor, Event entry) {
    Event root = plan.actors().roots().get(actor);
    return plan.eventsByActor().get(actor).stream()
        .filter(
            event ->
                !findCause(plan.recording(), event, root)
                    .getPath()
                    .isInside(entry.getPath().getParent()))
        .toList();
  }

  /** Returns {@code event}, or the publish in the trace of {@code root} that led to it. */
  private static Event findCause(Recording recording, Event event, Event root) {
    return event.position().traceId() == root.position().traceId()
        ? event
        : recording.listPublishers(recording.findRoot(event).orElseThrow()).stream()
            .flatMap(delivery -> recording.findPublish(delivery).stream())
            .filter(publish -> publish.position().traceId() == root.position().traceId())
            .findFirst()
            .orElse(root);
  }

  private static ReplayPlan createPlan(
      ReplayPlan parent, List<List<Event>> paths, List<Event> anchors, boolean inert) {
    Map<Long, Event> entriesByTrace = new HashMap<>();
    List<List<Site>> callers = new ArrayList<>();
    for (List<Event> path : paths) {
      Event entry = path.get(path.size() - 1);
      entriesByTrace.put(entry.position().traceId(), entry);
      callers.add(path.stream().map(Event::site).toList());
    }
    Map<EventId, Event> movedById = new HashMap<>();
    List<Trace> traces = new ArrayList<>();
    for (Trace trace : parent.recording().listTraces()) {
      Event entry = entriesByTrace.get(trace.traceId());
      List<Event> events = new ArrayList<>();
      for (Event event : trace.events()) {
        (entry == null ? Optional.of(event) : EntrySlices.moveBelowRoot(event, entry))
            .ifPresent(
                moved -> {
                  events.add(moved);
                  movedById.put(event.getId(), moved);
                });
      }
      traces.add(new Trace(trace.traceId(), events));
    }
    List<Event> omitted = new ArrayList<>();
    for (int actor : parent.listActors()) {
      List<Event> path = paths.get(actor);
      omitted.addAll(listOmittedEvents(parent, actor, path.get(path.size() - 1)));
    }
    return Planner.planSubtrees(
        parent,
        new Recording(traces),
        anchors.stream()
            .map(Event::getId)
            .filter(movedById::containsKey)
            .map(movedById::get)
            .toList(),
        new OmittedCallers(
            omitted,
            omitted.stream()
                .filter(event -> event.kind() == EventKind.CALL)
                .filter(call -> parent.recording().findCalleeEntry(call).isEmpty())
                .toList(),
            callers.stream().distinct().count() == 1),
        inert ? Scope.SINGLE_KEY : Scope.SUBTREES);
  }
}
