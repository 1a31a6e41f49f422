package io.raceproof.replay.schedule;

import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.ActorSet;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.sandbox.testbed.Gate;
import io.raceproof.sandbox.testbed.Testbed;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lists what can happen next in one run, and how to make it happen. Not thread-safe. */
final class MoveFinder {
  private static final int MIN_BUSY_WAIT_SLEEP_COUNT = 8;

  /**
   * An actor may spin for ever on the lock of one that the outside order holds back. After this
   * many such retries the holder goes on, which makes the run infeasible.
   */
  private static final int MAX_BLOCKED_RETRY_COUNT = 200;

  private final RunContext context;
  private final Testbed testbed;
  private final ReplayPlan plan;
  private final Schedule schedule;
  private final RunLog log;
  private final Deliveries deliveries;
  private final EntryMoves entries;
  private final RecordedTimeouts timeouts;
  private final OutsideOrderCheck order;
  private final CallMoves calls;
  private final RelayMoves relays;
  private final PauseClock pause;
  private final ConflictInjector conflicts;
  private final Set<Origin> freshOrigins;

  /** The sleeps since the latest completed event, by the next step of their task. */
  private final Map<EventId, Integer> sleepCounts = new HashMap<>();

  private int blockedRetryCount;
  private boolean orderAmbiguous;
  private @Nullable EventId lastReleasedId;

  MoveFinder(RunContext context, Schedule schedule, RunLog log) {
    this.context = context;
    this.schedule = schedule;
    this.log = log;
    testbed = context.testbed();
    plan = context.plan();
    freshOrigins =
        plan.liveSet().getOrigins().stream()
            .filter(testbed::hasFreshProcess)
            .collect(Collectors.toSet());
    deliveries = new Deliveries(context, log, schedule);
    timeouts = new RecordedTimeouts(context, log);
    pause = new PauseClock(schedule, log, context.stores());
    conflicts = new ConflictInjector(schedule, log, context.stores());
    order = new OutsideOrderCheck(context, schedule, log, deliveries, new BrokenEdges());
    entries = new EntryMoves(order);
    relays = new RelayMoves(order);
    calls = new CallMoves(order, relays, this::collectEvents);
    for (int rootIndex = 0; rootIndex < plan.actors().roots().size(); rootIndex++) {
      int actor = plan.actors().getRootActor(rootIndex);
      Event root = plan.actors().roots().get(rootIndex);
      if (!isActive(actor) || plan.findPublisher(actor).filter(this::isActive).isPresent()) {
        continue;
      }
      if (Events.isDelivery(root)) {
        deliveries.addRecorded(actor, root);
      } else {
        entries.addRoot(actor, root);
      }
    }
  }

  Verdict.@Nullable Inconclusive getDoubt() {
    Optional<Event> unanswered = findUnansweredRoot();
    if (unanswered.isPresent()) {
      return new Verdict.Inconclusive(
          unanswered.get().origin().service()
              + " did not answer "
              + unanswered.get().site().endpoint()
              + " in the sandbox",
          "run raceproof doctor: the request waits for something that is not watched");
    }
    Verdict.Inconclusive doubt = relays.getDoubt() == null ? calls.getDoubt() : relays.getDoubt();
    return doubt == null && (deliveries.hasUndeliveredRoot() || deliveries.hasAbsentConsumer())
        ? AbsentConsumers.createFailure(deliveries.hasUndeliveredRoot()).toVerdict()
        : doubt;
  }

  void addSelection(Move selected, List<Move> moves) {
    order.brokenEdges().addSelection(selected, moves);
    if (selected.readiness() == Move.Readiness.FUTILE
        && moves.stream().anyMatch(Move::isHeldBack)) {
      blockedRetryCount++;
    }
  }

  Feasibility getFeasibility() {
    if (!order.isFeasible()) {
      return Feasibility.INFEASIBLE;
    }
    return orderAmbiguous && !order.repeatsProduction()
        ? Feasibility.UNCERTAIN
        : Feasibility.FEASIBLE;
  }

  /** Logs the events that the previous move completed. */
  void collectEvents() {
    List<Event> events = new ArrayList<>(testbed.takeCompletedEvents());
    events.removeIf(log::isLazyLoad);
    if (events.stream()
        .allMatch(
            event -> event.kind() != EventKind.COMMAND || event.getId().equals(lastReleasedId))) {
      // A callee and its caller report their ends at once, but a repetition must not differ.
      events.sort(Comparator.comparingInt(event -> -event.getPath().depth()));
    }
    // A statement that waited for a lock may report before the commit that released it.
    events.sort(Comparator.comparing(event -> !event.getId().equals(lastReleasedId)));
    for (Event event : events) {
      RunStep step = log.addCompletion(event);
      sleepCounts.clear();
      if (Events.isPublish(event)) {
        deliveries.addPublished(step);
        relays.addPublish(step);
      }
    }
  }

  /**
   * Returns the active actors' moves. Those of one actor are in path order, which does not depend
   * on timing.
   */
  List<Move> listMoves() throws IOException {
    List<Gate> gates =
        testbed.listGates().stream()
            .sorted(
                Comparator.comparing(this::accessesContestedKey).thenComparing(MoveFinder::getPath))
            .toList();
    Optional<Move> load = gates.stream().flatMap(gate -> findLazyLoad(gate).stream()).findFirst();
    if (load.isPresent()) {
      return List.of(load.get());
    }
    List<Move> moves = entries.listMoves();
    Set<Move> repetitions = new HashSet<>();
    relays.listMoves().stream().filter(move -> isActive(move.actor())).forEach(moves::add);
    for (Gate gate : gates) {
      if (gate instanceof Gate.Command command && isActive(log.findActor(command.event()))) {
        Event event = command.event();
        Move.Readiness ready =
            log.isDeferred(event) ? Move.Readiness.DEFERRED : Move.Readiness.READY;
        boolean spinning =
            log.isSpinning(event)
                && !timeouts.isAbandonedLockAttempt(event)
                && !conflicts.isContended(log.findActor(event))
                && !pause.allowsRetry(log.findActor(event));
        boolean blocked = !context.stores().canProceed(event.operation());
        Move move =
            new Move(
                log.findActor(event),
                context
                    .counterparts()
                    .findRecorded(log.peekKey(event))
                    .map(order::getReadiness)
                    .filter(readiness -> readiness != Move.Readiness.READY)
                    .orElse(spinning || blocked ? Move.Readiness.FUTILE : ready),
                () -> releaseCommand(command));
        moves.add(move);
        if (!blocked && move.readiness() == Move.Readiness.FUTILE) {
          repetitions.add(move);
        }
      } else if (gate instanceof Gate.Call call && isActive(log.findActor(call.event()))) {
        Move move = calls.createMove(call);
        moves.add(move);
        if (move.readiness() == Move.Readiness.FUTILE) {
          repetitions.add(move);
        }
      } else if (gate instanceof Gate.Timer timer
          && isActive(log.findActor(timer))
          && (timer.kind() == Gate.Timer.Kind.SLEEP || timeouts.expiredInProduction(timer))) {
        moves.add(new Move(log.findActor(timer), getReadiness(timer), () -> releaseTimer(timer)));
      }
    }
    moves.addAll(deliveries.listMoves(gates, order::getReadiness));
    removeBusyWaits(moves);
    if (blockedRetryCount >= MAX_BLOCKED_RETRY_COUNT && moves.stream().anyMatch(Move::isHeldBack)) {
      moves.removeIf(move -> move.readiness() == Move.Readiness.FUTILE);
    }
    pause.findElapsedWait(gates, moves).map(this::createTimeoutMove).ifPresent(moves::add);
    boolean suspect = schedule.mode() == Schedule.Mode.SUSPECT;
    if (suspect
        ? moves.stream().allMatch(move -> move.readiness() == Move.Readiness.ORDERED)
        : moves.size() == entries.countUnstartedRoots()) {
      timeouts
          .findStalledWait(
              gates,
              timer -> moves.stream().noneMatch(move -> move.actor() == log.findActor(timer)))
          .map(this::createTimeoutMove)
          .ifPresent(moves::add);
    }
    orderAmbiguous |= OutsideOrderCheck.isOrderAmbiguous(moves);
    // A parallel branch cannot run without the others of its request.
    return schedule.mode() == Schedule.Mode.REFERENCE
            && !(plan.actors() instanceof ActorSet.Branches)
        ? SerialLoops.resumeLoops(
            moves, repetitions, schedule.actorOrder(), actor -> log.countOperations(actor) > 0)
        : moves;
  }

  /** See {@link LazyLoads}. A warm process that loads again may react to the schedule. */
  private Optional<Move> findLazyLoad(Gate gate) {
    if (gate instanceof Gate.Command command && markLazyLoad(command.event())) {
      return Optional.of(
          new Move(RunStep.SHARED_ACTOR, Move.Readiness.READY, () -> releaseCommand(command)));
    }
    return gate instanceof Gate.Call call && markLazyLoad(call.event())
        ? Optional.of(
            new Move(RunStep.SHARED_ACTOR, Move.Readiness.READY, calls.createMove(call).action()))
        : Optional.empty();
  }

  private boolean markLazyLoad(Event operation) {
    if (freshOrigins.contains(operation.origin()) && plan.lazyLoads().contains(operation)) {
      log.addLazyLoad(operation);
    }
    return log.isLazyLoad(operation);
  }

  private Move createTimeoutMove(Gate.Timer timer) {
    return new Move(log.findActor(timer), Move.Readiness.READY, () -> releaseTimer(timer));
  }

  private Move.Readiness getReadiness(Gate.Timer timer) {
    if (timer.kind() != Gate.Timer.Kind.SLEEP) {
      return Move.Readiness.READY;
    }
    return sleepCounts.getOrDefault(new EventId(timer.traceId(), timer.path()), 0)
            >= MIN_BUSY_WAIT_SLEEP_COUNT
        ? Move.Readiness.BUSY_WAITING
        : Move.Readiness.SLEEPING;
  }

  private void releaseTimer(Gate.Timer timer) {
    sleepCounts.merge(new EventId(timer.traceId(), timer.path()), 1, Integer::sum);
    pause.addReleasedTimer(timer);
    testbed.releaseGate(timer);
  }

  /** A task that sleeps until its actor's held-back move is done would otherwise run for ever. */
  private static void removeBusyWaits(List<Move> moves) {
    Set<Integer> waitingActors =
        moves.stream()
            .filter(move -> move.readiness().compareTo(Move.Readiness.FUTILE) >= 0)
            .map(Move::actor)
            .collect(Collectors.toSet());
    boolean deferred = moves.stream().anyMatch(move -> move.readiness() == Move.Readiness.DEFERRED);
    moves.removeIf(
        move ->
            move.readiness() == Move.Readiness.BUSY_WAITING
                && (deferred || waitingActors.contains(move.actor())));
  }

  /** A request whose branches are the actors can only answer if all of them run. */
  private Optional<Event> findUnansweredRoot() {
    List<Event> roots = plan.actors().roots();
    return IntStream.range(0, roots.size())
        .filter(
            index ->
                schedule.actorOrder().size() == plan.actors().size()
                    || schedule.actorOrder().contains(plan.actors().getRootActor(index)))
        .mapToObj(roots::get)
        .filter(log::isUnanswered)
        .findFirst()
        .or(() -> entries.getStartedFollowUps().stream().filter(log::isUnanswered).findFirst());
  }

  private boolean isActive(int actor) {
    return actor == RunStep.SHARED_ACTOR || schedule.actorOrder().contains(actor);
  }

  private void releaseCommand(Gate.Command gate) throws IOException {
    Event command = gate.event();
    Optional<Event> recorded = context.counterparts().findRecorded(log.peekKey(command));
    if ((schedule.mode() == Schedule.Mode.FIDELITY || plan.keepsRecordedResult(command))
        && recorded.isPresent()) {
      context.stores().restoreObservedValues(recorded.get());
    }
    context
        .stores()
        .prepareChoice(command.operation(), log.peekKey(command), recorded.orElse(null));
    timeouts.fireExpiriesBefore(command);
    pause.prepareCommand(command);
    conflicts.prepareCommand(command);
    log.addRelease(command, RunStep.Execution.LIVE);
    lastReleasedId = command.getId();
    testbed.releaseGate(gate);
    conflicts.restoreEntries();
  }

  /** Such a command goes last, so that preempting it holds back no other branch of its actor. */
  private boolean accessesContestedKey(Gate gate) {
    return gate instanceof Gate.Command command
        && command.event().accesses().stream()
            .anyMatch(access -> access.resource().overlaps(plan.contested()));
  }

  private static StepPath getPath(Gate gate) {
    if (gate instanceof Gate.Command command) {
      return command.event().getPath();
    }
    return gate instanceof Gate.Call call
        ? call.event().getPath()
        : gate instanceof Gate.Timer timer ? timer.path() : StepPath.ROOT;
  }
}
