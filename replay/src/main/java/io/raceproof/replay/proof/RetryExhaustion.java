package io.raceproof.replay.proof;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.schedule.Contention;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Tests what a new build does once an optimistic write has used up its attempts. One other request
 * defeats only one attempt, so the search alone never reaches that code. Not thread-safe.
 */
final class RetryExhaustion {
  private static final int MAX_SCHEDULE_COUNT = 8;

  private final RunContext context;
  private final Runner runner;
  private final ReferenceRuns references;
  private final PathCoverage coverage;

  /** For each retried write, the sites of its actor in the runs that retried it. */
  private final Map<Attempt, Set<Site>> knownSites = new LinkedHashMap<>();

  private record Attempt(int actor, Site site) {
    List<Integer> listIndexes(RunResult result) {
      List<Event> events = listEvents(result, actor);
      return IntStream.range(0, events.size())
          .filter(index -> events.get(index).site().equals(site))
          .boxed()
          .toList();
    }
  }

  RetryExhaustion(
      RunContext context, Runner runner, ReferenceRuns references, PathCoverage coverage) {
    this.context = context;
    this.runner = runner;
    this.references = references;
    this.coverage = coverage;
  }

  /**
   * Notes the writes to the harm's data that an actor repeats in {@code suspect}, at their own site
   * or at another.
   */
  void addRun(RunResult suspect) {
    for (int actor : context.plan().listActors()) {
      for (Event event : listEvents(getSoloRun(actor), actor)) {
        Attempt attempt = new Attempt(actor, event.site());
        if ((isUncommittedWrite(event)
                || (Events.isWrite(event) && coverage.isGuardedOperation(event)))
            && isRetried(attempt, suspect)) {
          Set<Site> sites = knownSites.computeIfAbsent(attempt, unused -> new HashSet<>());
          listEvents(suspect, actor).forEach(other -> sites.add(other.site()));
        }
      }
    }
  }

  /**
   * Lists the schedules in which the other actors run before an actor's last attempt, or after it.
   */
  List<Schedule> listSchedules() throws IOException {
    List<Schedule> schedules = new ArrayList<>();
    for (Map.Entry<Attempt, Set<Site>> retried : knownSites.entrySet()) {
      schedules.addAll(listSchedules(retried.getKey(), retried.getValue()));
    }
    return schedules;
  }

  private List<Schedule> listSchedules(Attempt attempt, Set<Site> sites) throws IOException {
    List<Integer> actors = context.plan().listActors();
    Contention contention =
        new Contention(attempt.actor, attempt.site, listCompetingEntries(attempt.actor), sites);
    RunResult exhausted;
    try {
      exhausted = runner.execute(Schedule.ofContention(contention, Integer.MAX_VALUE, actors));
    } catch (SandboxException refusedWrite) {
      // The actor's row lock or a constraint rules out the competing write.
      return List.of();
    }
    List<Event> events = listEvents(exhausted, attempt.actor);
    if (!isRetried(attempt, exhausted) || events.size() >= Contention.MAX_OPERATION_COUNT) {
      return List.of();
    }
    return IntStream.range(Collections.max(attempt.listIndexes(exhausted)), events.size())
        .filter(
            index ->
                isUncommittedWrite(events.get(index))
                    || coverage.isGuardedOperation(events.get(index)))
        .limit(MAX_SCHEDULE_COUNT)
        .mapToObj(index -> Schedule.ofContention(contention, index, actors))
        .toList();
  }

  /** Lists what the next actor's solo run changes of the keys that {@code actor} reads. */
  private List<StoreState.Entry> listCompetingEntries(int actor) throws IOException {
    context.seed().resetStores();
    StoreState seed = context.stores().snapshotState();
    List<Resource> readKeys =
        listEvents(getSoloRun(actor), actor).stream()
            .flatMap(event -> event.accesses().stream())
            .filter(access -> access.type().isRead())
            .map(Access::resource)
            .toList();
    return getSoloRun((actor + 1) % context.plan().actors().size())
        .run()
        .finalState()
        .entries()
        .stream()
        .filter(entry -> readKeys.stream().anyMatch(entry.key()::overlaps))
        .filter(entry -> !seed.findValue(entry.key()).equals(Optional.of(entry.value())))
        .toList();
  }

  /** The accesses of a write in a transaction belong to its commit. */
  private static boolean isUncommittedWrite(Event event) {
    return event.kind() == EventKind.COMMAND && event.accesses().isEmpty();
  }

  private boolean isRetried(Attempt attempt, RunResult result) {
    List<Integer> indexes = attempt.listIndexes(result);
    return indexes.size() > attempt.listIndexes(getSoloRun(attempt.actor)).size()
        || (!indexes.isEmpty() && hasFallback(attempt, result, indexes.get(0)));
  }

  /**
   * Whether the attempt at {@code index} changed nothing, and its actor then writes the harm's data
   * at a site that it does not reach alone.
   */
  private boolean hasFallback(Attempt attempt, RunResult result, int index) {
    List<Event> events = listEvents(result, attempt.actor);
    List<Site> soloSites =
        listEvents(getSoloRun(attempt.actor), attempt.actor).stream().map(Event::site).toList();
    List<Event> newEvents =
        events.stream().skip(index).filter(event -> !soloSites.contains(event.site())).toList();
    return !Events.isWrite(events.get(index))
        && newEvents.stream()
            .anyMatch(event -> Events.isWrite(event) && coverage.isGuardedOperation(event));
  }

  private RunResult getSoloRun(int actor) {
    return references.getResult(List.of(actor));
  }

  private static List<Event> listEvents(RunResult result, int actor) {
    return result.operations().stream()
        .filter(step -> step.actorIndex() == actor)
        .map(RunStep::event)
        .toList();
  }
}
