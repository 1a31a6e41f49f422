package io.raceproof.replay.plan;

import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.run.RunStep;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The reads and calls that a process makes once and keeps in memory, such as the request for a
 * token. Production's requests ran on processes that had made them, so they are part of a fresh
 * process's start, and no steps of a run. Not thread-safe.
 */
public final class LazyLoads {
  /** The routes of calls, and the keys of reads. */
  private final Set<String> targets = new HashSet<>();

  private boolean disabled;

  public boolean contains(Event operation) {
    return !targets.isEmpty() && isLoadOf(operation, targets::contains);
  }

  void addAll(LazyLoads other) {
    if (!disabled) {
      targets.addAll(other.targets);
    }
  }

  /** Makes every load a step again, for good. Returns false if none was known. */
  public boolean tryDisable() {
    if (targets.isEmpty()) {
      return false;
    }
    targets.clear();
    disabled = true;
    return true;
  }

  /**
   * Adds the operations of {@code first} that its {@code repetition} omits, if those are all loads
   * that the actors did not make in production. Returns whether that added any.
   *
   * @param recordedBuild if false, a call other than a read may be a fix, unless a borrowed event
   *     shows it
   */
  public boolean addOmitted(
      ReplayPlan plan, List<RunStep> first, List<RunStep> repetition, boolean recordedBuild) {
    Set<String> repeatedKeys =
        repetition.stream().map(RunStep::stepKey).collect(Collectors.toSet());
    List<RunStep> omitted =
        first.stream().filter(step -> !repeatedKeys.contains(step.stepKey())).toList();
    Set<String> actorTargets =
        collectTargets(
            Stream.concat(
                plan.eventsByActor().stream().flatMap(List::stream),
                repetition.stream().map(RunStep::event)));
    Set<String> recordedTargets = collectTargets(plan.recording().streamEvents());
    List<Event> loads =
        omitted.stream()
            .map(RunStep::event)
            .filter(
                event -> omitted.stream().noneMatch(call -> isInside(event, call.event().getId())))
            .toList();
    return !disabled
        && omitted.stream()
            .allMatch(
                step ->
                    streamTargets(step.event()).noneMatch(actorTargets::contains)
                        && !isEffect(step.event(), plan)
                        && repeatsRecording(plan, step.actorIndex(), repetition))
        && loads.stream()
            .allMatch(
                load ->
                    isLoadOf(
                        load,
                        target ->
                            recordedBuild
                                || isRead(load, plan)
                                || recordedTargets.contains(target)))
        && targets.addAll(collectTargets(loads.stream()));
  }

  /** Whether the callee of {@code callId} causes {@code event}. */
  public static boolean isInside(Event event, EventId callId) {
    return event.position().traceId() == callId.traceId()
        && !event.getId().equals(callId)
        && event.getPath().isInside(callId.path());
  }

  /** On another path, such as a refusal's, the recording does not show that production omits it. */
  private static boolean repeatsRecording(ReplayPlan plan, int actor, List<RunStep> operations) {
    Set<Site> sites =
        operations.stream()
            .filter(step -> step.actorIndex() == actor)
            .map(step -> step.event().site())
            .collect(Collectors.toSet());
    return actor != RunStep.SHARED_ACTOR
        && plan.eventsByActor().get(actor).stream()
            .filter(event -> event.kind() == EventKind.CALL || Events.isWrite(event))
            .filter(event -> plan.liveSet().contains(event) && plan.isCounted(event))
            .allMatch(event -> sites.contains(event.site()));
  }

  private static boolean isRead(Event load, ReplayPlan plan) {
    return load.kind() == EventKind.COMMAND || Events.isReadingCall(load, plan.declarations());
  }

  private static boolean isEffect(Event operation, ReplayPlan plan) {
    return operation.kind() == EventKind.CALL
        && Events.findDependencyKind(operation, plan.declarations()) == Dependency.Kind.EFFECT;
  }

  private static boolean isLoadOf(Event operation, Predicate<String> targetFilter) {
    List<String> own = streamTargets(operation).toList();
    return !own.isEmpty() && !Events.isWrite(operation) && own.stream().allMatch(targetFilter);
  }

  private static Set<String> collectTargets(Stream<Event> events) {
    return events.flatMap(LazyLoads::streamTargets).collect(Collectors.toSet());
  }

  private static Stream<String> streamTargets(Event event) {
    return event.kind() == EventKind.CALL
        ? Stream.of(Events.describeRoute(event))
        : event.accesses().stream().map(access -> access.resource().withoutField().toString());
  }
}
