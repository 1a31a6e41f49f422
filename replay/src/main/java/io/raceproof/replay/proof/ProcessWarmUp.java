package io.raceproof.replay.proof;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.ResponseShapes;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.stub.StubReplies;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A JVM's first request loads its classes and opens its clients, and a run waits for one JVM at a
 * time. So the fresh processes of a deep plan first serve one recorded request each, in parallel. A
 * process keeps that gain only if it shows no memory of the request. Not thread-safe.
 */
final class ProcessWarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessWarmUp.class);

  /** Fewer processes save less time than the restart of one costs. */
  private static final int MIN_PROCESS_COUNT = 4;

  /** What the warm-ups did. It outlasts a run that ends because the live set grew. */
  private final Set<Behavior> unrepeated = new HashSet<>();

  /** One operation of a process, or its reply to a request. */
  private record Behavior(Origin origin, EventKind kind, Site site, Map<String, String> reply) {}

  /**
   * Runs {@code schedule}, which should take production's paths, after the warm-up of all processes
   * except {@code coldOrigins}.
   */
  RunResult executeFirstRun(
      RunContext context, Runner runner, Schedule schedule, Set<Origin> coldOrigins)
      throws IOException {
    List<Event> entries =
        selectEntries(context).stream()
            .filter(entry -> !coldOrigins.contains(entry.origin()))
            .toList();
    if (entries.size() < MIN_PROCESS_COUNT && unrepeated.isEmpty()) {
      return runner.execute(schedule);
    }
    Set<Origin> changedOrigins = entries.stream().map(Event::origin).collect(Collectors.toSet());
    try {
      unrepeated.addAll(collectBehaviors(runEntries(context, entries).stream()));
      RunResult result = runner.execute(schedule);
      unrepeated.removeAll(collectBehaviors(result.run().streamEvents()));
      if (unrepeated.isEmpty()) {
        return result;
      }
      changedOrigins.clear();
    } catch (SandboxException e) {
      LOGGER.debug("the warm-up or the run after it failed: {}", e.getMessage());
    }
    unrepeated.forEach(behavior -> changedOrigins.add(behavior.origin()));
    unrepeated.clear();
    changedOrigins.retainAll(context.plan().liveSet().getOrigins());
    LOGGER.debug("{} processes may remember their warm-up", changedOrigins.size());
    context.testbed().restartProcesses(changedOrigins);
    return runner.execute(schedule);
  }

  private static List<Event> selectEntries(RunContext context) {
    Map<Origin, Event> entriesByOrigin = new LinkedHashMap<>();
    streamActorEvents(context.plan())
        .filter(event -> event.kind() == EventKind.ENTRY && Events.isHttpExchange(event))
        .filter(context.plan().liveSet()::contains)
        .filter(entry -> context.testbed().hasFreshProcess(entry.origin()))
        .filter(
            entry ->
                RecordedRequest.decode(entry.operation().request()).body().capture()
                    == HttpBody.Capture.COMPLETE)
        .forEach(entry -> entriesByOrigin.putIfAbsent(entry.origin(), entry));
    return List.copyOf(entriesByOrigin.values());
  }

  /** More requests than cores would only let real timeouts expire. */
  private static List<Event> runEntries(RunContext context, List<Event> entries)
      throws IOException {
    int batchSize = Runtime.getRuntime().availableProcessors();
    List<Event> completed = new ArrayList<>();
    for (int start = 0; start < entries.size(); start += batchSize) {
      List<Event> batch = entries.subList(start, Math.min(entries.size(), start + batchSize));
      restoreRecordedReads(context, batch);
      context.testbed().beginRun(context.plan().recording().listTraces(), Perturbation.NONE);
      try {
        context.testbed().runEntriesConcurrently(batch, call -> findResponse(context.plan(), call));
        completed.addAll(context.testbed().takeCompletedEvents());
      } finally {
        context.testbed().endRun();
      }
    }
    return completed;
  }

  /** A handler may read what its callers wrote. The earliest read of a key decides its value. */
  private static void restoreRecordedReads(RunContext context, List<Event> entries)
      throws IOException {
    context.seed().resetStores();
    ReplayPlan plan = context.plan();
    for (Event command :
        streamActorEvents(context.plan())
            .filter(event -> event.kind() == EventKind.COMMAND)
            .filter(
                event ->
                    plan.recording()
                        .findEnclosingEntry(event)
                        .filter(entries::contains)
                        .isPresent())
            .sorted(Events.BY_START.reversed())
            .toList()) {
      context.stores().restoreObservedValues(command);
    }
  }

  private static Optional<Bytes> findResponse(ReplayPlan plan, Event call) {
    return StubReplies.listExamples(plan, call).stream()
        .min(
            Comparator.comparing((Event example) -> !example.getId().equals(call.getId()))
                .thenComparing(
                    example -> example.position().traceId() != call.position().traceId()))
        .map(Event::operation)
        .filter(operation -> operation.completion() == Completion.REPLIED)
        .map(Operation::response);
  }

  private static Stream<Event> streamActorEvents(ReplayPlan plan) {
    return plan.eventsByActor().stream().flatMap(List::stream);
  }

  private static Set<Behavior> collectBehaviors(Stream<Event> events) {
    return events
        .filter(event -> event.kind() != EventKind.VALUES && event.kind() != EventKind.JOIN)
        .map(
            event ->
                new Behavior(
                    event.origin(),
                    event.kind(),
                    event.site(),
                    event.kind() == EventKind.ENTRY && Events.isHttpExchange(event)
                        ? ResponseShapes.describeShape(event)
                        : Map.of()))
        .collect(Collectors.toSet());
  }
}
