package io.raceproof.replay.schedule;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.ActorSet;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.LazyLoads;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.sandbox.testbed.Gate;
import io.raceproof.stores.api.UnknownRead;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The steps of a run in progress, and which actor each belongs to. Not thread-safe. */
final class RunLog {
  private final ReplayPlan plan;
  private final Counterparts counterparts;
  private final StepKeys keys = new StepKeys();
  private final List<RunStep> completedSteps = new ArrayList<>();
  private final Map<EventId, RunStep> releasedSteps = new LinkedHashMap<>();
  private final Set<String> performedKeys = new HashSet<>();
  private final Map<Long, Integer> actorsByDeliveryTrace = new HashMap<>();
  private final Map<Integer, Integer> operationCounts = new HashMap<>();
  private final Set<Integer> startedActors = new HashSet<>();

  private final Map<EventId, String> assignedKeys = new HashMap<>();
  private final Map<String, Event> waitingCalls = new HashMap<>();
  private ActorSet actors;
  private List<UnknownRead> unknownReads = List.of();

  /** The operations that ran as part of their process's start, and are no steps. */
  private final Set<EventId> lazyLoadIds = new HashSet<>();

  RunLog(ReplayPlan plan, Counterparts counterparts) {
    this.plan = plan;
    this.counterparts = counterparts;
    actors = plan.actors();
  }

  int findActor(Event event) {
    return findActor(event.position().traceId(), event.position().label());
  }

  /** A timer has no label, so it takes the unjoined branches of its task's nearest earlier step. */
  int findActor(Gate.Timer timer) {
    List<StepPath> unjoined =
        findEventBefore(timer, releasedSteps.values())
            .map(event -> event.position().label().unjoined())
            .orElse(List.of());
    return findActor(timer.traceId(), new Label(timer.path(), unjoined, false));
  }

  /** Finds the event of {@code steps} that is nearest before {@code timer} in its trace. */
  static Optional<Event> findEventBefore(Gate.Timer timer, Collection<RunStep> steps) {
    return steps.stream()
        .map(RunStep::event)
        .filter(
            event ->
                event.position().traceId() == timer.traceId()
                    && event.getPath().compareTo(timer.path()) < 0)
        .max(Comparator.comparing(Event::getPath));
  }

  private int findActor(long traceId, Label label) {
    for (int rootIndex = 0; rootIndex < actors.roots().size(); rootIndex++) {
      if (actors.roots().get(rootIndex).position().traceId() == traceId) {
        return actors.findActor(rootIndex, label);
      }
    }
    return actorsByDeliveryTrace.getOrDefault(traceId, RunStep.SHARED_ACTOR);
  }

  boolean isDeferred(Event event) {
    return actors instanceof ActorSet.Branches branches && branches.isDeferred(event);
  }

  void assignTrace(long traceId, int actor) {
    actorsByDeliveryTrace.put(traceId, actor);
  }

  /** Gives the entry point {@code id} the key of the recorded one that it repeats. */
  void assignKey(EventId id, String stepKey) {
    assignedKeys.put(id, stepKey);
  }

  /** Returns the key that the waiting operation {@code event} gets if it is released next. */
  String peekKey(Event event) {
    return keys.peekKey(findActor(event), event);
  }

  /** As {@link #peekKey}, for operations that wait together. */
  Set<String> peekKeys(List<Event> events) {
    return keys.peekKeys(events, this::findActor);
  }

  void addWaitingCall(Event call) {
    waitingCalls.putIfAbsent(peekKey(call), call);
  }

  /** Finds the call that waited with {@code stepKey}, whether or not it was answered. */
  Optional<Event> findWaitingCall(String stepKey) {
    return Optional.ofNullable(waitingCalls.get(stepKey));
  }

  void addRelease(Event event, RunStep.Execution execution) {
    if (isLazyLoad(event)) {
      return;
    }
    int actor = findActor(event);
    RunStep step = new RunStep(actor, keys.takeKey(actor, event), event, execution);
    releasedSteps.put(event.getId(), step);
    performedKeys.add(step.stepKey());
    if (plan.isCounted(event)) {
      operationCounts.merge(actor, 1, Integer::sum);
    }
    if (actors instanceof ActorSet.Branches branches
        && counterparts.findRecorded(step.stepKey()).isEmpty()) {
      actors = branches.withExtraStep(event);
    }
  }

  void addLazyLoad(Event operation) {
    lazyLoadIds.add(operation.getId());
  }

  /** Whether {@code event} is a lazy load, or its callee causes it. */
  boolean isLazyLoad(Event event) {
    return lazyLoadIds.stream()
        .anyMatch(id -> id.equals(event.getId()) || LazyLoads.isInside(event, id));
  }

  RunStep addCompletion(Event event) {
    RunStep released = releasedSteps.get(event.getId());
    int actor = findActor(event);
    boolean injected =
        event.kind() == EventKind.ENTRY
            && actors.listEntries().stream().anyMatch(root -> root.getId().equals(event.getId()));
    RunStep step =
        released != null
            ? new RunStep(released.actorIndex(), released.stepKey(), event, released.execution())
            : new RunStep(
                actor,
                Optional.ofNullable(assignedKeys.get(event.getId()))
                    .orElseGet(() -> keys.takeKey(actor, event)),
                event,
                injected ? RunStep.Execution.INJECTED : RunStep.Execution.LIVE);
    releasedSteps.replace(event.getId(), step);
    performedKeys.add(step.stepKey());
    completedSteps.add(step);
    return step;
  }

  /** Replaces the event of each completed step with the one at its index in {@code events}. */
  void replaceEvents(List<Event> events) {
    for (int index = 0; index < events.size(); index++) {
      RunStep step = completedSteps.get(index);
      RunStep replacement =
          new RunStep(step.actorIndex(), step.stepKey(), events.get(index), step.execution());
      completedSteps.set(index, replacement);
      releasedSteps.replace(step.event().getId(), replacement);
    }
  }

  /** Whether the recorded entry {@code root} has a response that this run has not yet given. */
  boolean isUnanswered(Event root) {
    return isUnanswered(root, completedSteps);
  }

  static boolean isUnanswered(Event root, Collection<RunStep> steps) {
    return !root.operation().response().isEmpty()
        && steps.stream().noneMatch(step -> step.event().getId().equals(root.getId()));
  }

  /** Whether a released command of an actor other than {@code actor} has no reply yet. */
  boolean hasBlockedCommandOfOthers(int actor) {
    return releasedSteps.values().stream()
        .filter(step -> step.actorIndex() != actor && step.event().kind() != EventKind.CALL)
        .anyMatch(step -> !completedSteps.contains(step));
  }

  boolean hasPerformed(String stepKey) {
    return performedKeys.contains(stepKey);
  }

  boolean hasCompleted(Schedule.Segment segment) {
    if (segment.isStart()) {
      return startedActors.contains(segment.actor());
    }
    String stepKey = segment.lastStepKey();
    return stepKey == null
        ? countOperations(segment.actor()) >= segment.operationCount()
        : hasPerformed(stepKey);
  }

  void markStarted(int actor) {
    startedActors.add(actor);
  }

  int countOperations(int actor) {
    return operationCounts.getOrDefault(actor, 0);
  }

  List<RunStep> getCompletedSteps() {
    return completedSteps;
  }

  /** Returns the counted commands and calls in order of release. */
  List<RunStep> listOperations() {
    return releasedSteps.values().stream().filter(step -> plan.isCounted(step.event())).toList();
  }

  /**
   * Whether {@code command} would only repeat its actor's fruitless attempt, as a spin lock does.
   */
  boolean isSpinning(Event command) {
    if (counterparts.isBoundedRepetition(peekKey(command))) {
      return false;
    }
    int actor = findActor(command);
    for (int index = completedSteps.size() - 1; index >= 0; index--) {
      RunStep attempt = completedSteps.get(index);
      if (attempt.actorIndex() == actor
          && attempt.event().kind() == command.kind()
          && attempt.event().site().equals(command.site())
          && hasSameTarget(attempt.event(), command)) {
        if (CounterAttempts.isFruitless(completedSteps.subList(index, completedSteps.size()))) {
          return true;
        }
        // A call or a script does not show whether it changed anything, or what it waits for.
        boolean opaque =
            attempt.event().accesses().stream()
                .allMatch(access -> access.type() == AccessType.UPDATE);
        return (opaque || !Events.isWrite(attempt.event()))
            && completedSteps.stream()
                .skip(index + 1L)
                .noneMatch(
                    later ->
                        command.kind() == EventKind.CALL
                            ? later.actorIndex() != actor
                                && later
                                    .event()
                                    .operation()
                                    .target()
                                    .equals(command.operation().target())
                            : Events.isWrite(later.event())
                                && Events.conflict(later.event(), attempt.event()));
      }
    }
    return false;
  }

  private static boolean hasSameTarget(Event attempt, Event command) {
    if (command.kind() == EventKind.CALL
        && !attempt.operation().target().equals(command.operation().target())) {
      // A loop may send one request to each of several services.
      return false;
    }
    return attempt.operation().request().equals(command.operation().request())
        || (attempt.accesses().stream().anyMatch(access -> access.type() == AccessType.FAILED_CLAIM)
            && Events.conflict(attempt, command));
  }

  List<UnknownRead> getUnknownReads() {
    return unknownReads;
  }

  void setUnknownReads(List<UnknownRead> reads) {
    unknownReads = reads;
  }
}
