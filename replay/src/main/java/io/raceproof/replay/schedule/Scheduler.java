package io.raceproof.replay.schedule;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.gate.SideEffect;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.witness.OperationQuery;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.stores.api.Placeholder;
import io.raceproof.stores.api.StoreSet;
import io.raceproof.stores.api.UnknownRead;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Performs one run from the seed, one move at a time. It never forces what the code blocks. */
public final class Scheduler {
  private static final int MAX_MOVE_COUNT = 2000;

  private Scheduler() {}

  /** With {@code captureStates}, the result holds the stores' state after each step. */
  public static RunResult executeSchedule(
      RunContext context, Schedule schedule, boolean captureStates) throws IOException {
    boolean fresh = context.testbed().hasFreshProcesses();
    int experimentCount = 0;
    while (true) {
      try {
        RunLog log = createLog(context);
        RunResult result = executeRun(context, schedule, captureStates, log, List.of());
        checkInertKeys(context.plan(), schedule, result);
        if (!testRandomKeys(context, schedule, log)) {
          List<RunStep> steps = result.run().steps();
          List<Placeholder> untested =
              context
                  .placeholders()
                  .listUntested(
                      steps, context.randomKeys().omitRandomKeys(log.getUnknownReads(), steps));
          if (untested.isEmpty()
              || schedule.mode() == Schedule.Mode.FIDELITY
              || ++experimentCount > 1) {
            return result;
          }
          context.seed().resetStores();
          context
              .placeholders()
              .testPlaceholders(
                  result,
                  untested,
                  context.stores().snapshotState(),
                  entries -> executeRun(context, schedule, false, createLog(context), entries));
        }
      } catch (UnmeasuredCallException e) {
        measureArguments(context, schedule, e.getCall());
      }
      if (fresh) {
        context.testbed().restartProcesses();
      }
    }
  }

  /** An experiment alters values on purpose, and a fidelity run restores production's. */
  private static void checkInertKeys(ReplayPlan plan, Schedule schedule, RunResult result) {
    if (!schedule.alteredInputs() && schedule.mode() != Schedule.Mode.FIDELITY) {
      Optional<Resource> key = plan.liveSet().addChangedKeys(result.run().steps());
      if (key.isPresent()) {
        throw new LiveSetGrewException(key.get().key());
      }
    }
  }

  /** Returns whether it made further runs, after which {@code schedule} must run again. */
  private static boolean testRandomKeys(RunContext context, Schedule schedule, RunLog log)
      throws IOException {
    return schedule.mode() != Schedule.Mode.FIDELITY
        && context
            .randomKeys()
            .testReads(
                log,
                perturbation -> {
                  RunLog repeated = createLog(context);
                  executeRun(
                      context, schedule.withPerturbation(perturbation), false, repeated, List.of());
                  return repeated;
                });
  }

  static SandboxException createMoveLimitFailure(ReplayPlan plan) {
    int eventCount = plan.eventsByActor().stream().mapToInt(List::size).sum();
    return eventCount < MAX_MOVE_COUNT
        ? new SandboxException(
            "A run did not end within " + MAX_MOVE_COUNT + " steps",
            "add what the requests wait for to the catalog")
        : new SandboxException(
            "The requests have %d recorded events, but a run is limited to %d steps"
                .formatted(eventCount, MAX_MOVE_COUNT),
            "let the race occur in requests with fewer operations, or review it manually");
  }

  private static RunLog createLog(RunContext context) {
    return new RunLog(context.plan(), context.counterparts());
  }

  /**
   * Repeats {@code schedule} with other clocks and random values, to see what changes in {@code
   * call}.
   */
  private static void measureArguments(RunContext context, Schedule schedule, RunStep call)
      throws IOException {
    RunLog log = createLog(context);
    try {
      executeRun(context, schedule.withPerturbation(Perturbation.ALL), false, log, List.of());
    } catch (SandboxException unanswered) {
      // The run only has to reach the call.
    }
    context
        .plan()
        .argumentNoise()
        .addRepetition(call.event(), log.findWaitingCall(call.stepKey()).orElse(call.event()));
  }

  private static RunResult executeRun(
      RunContext context,
      Schedule schedule,
      boolean captureStates,
      RunLog log,
      List<StoreState.Entry> replacements)
      throws IOException {
    context.seed().resetStores();
    for (StoreState.Entry entry : replacements) {
      context.stores().replaceEntry(entry);
    }
    context.testbed().beginRun(context.plan().recording().listTraces(), schedule.perturbation());
    try {
      MoveFinder finder = new MoveFinder(context, schedule, log);
      List<StoreState> states = new ArrayList<>();
      Set<Integer> idleActors = new HashSet<>();
      boolean blocked = false;
      List<OrderWait> orderWaits = new ArrayList<>();
      SerialPrefixes prefixes = new SerialPrefixes(context, schedule, log);
      PauseClock storeClock = new PauseClock(schedule, log, context.stores());
      for (int moveCount = 0; ; moveCount++) {
        if (storeClock.awaitStoreTimeout()) {
          context.testbed().awaitQuiescence();
          finder.collectEvents();
        }
        List<Move> moves = finder.listMoves();
        Optional<Move> move = selectMove(moves, schedule, log::hasCompleted);
        if (move.isEmpty()) {
          break;
        }
        blocked |= idleActors.contains(move.get().actor());
        schedule.actorOrder().stream()
            .filter(
                actor ->
                    moves.stream()
                        .noneMatch(
                            each -> each.actor() == actor || each.actor() == RunStep.SHARED_ACTOR))
            .forEach(idleActors::add);
        if (moveCount == MAX_MOVE_COUNT) {
          throw createMoveLimitFailure(context.plan());
        }
        prefixes.captureBoundary(move.get(), moves);
        finder.addSelection(move.get(), moves);
        List<Integer> operationCounts =
            context.plan().listActors().stream().map(log::countOperations).toList();
        int performedCount = log.countOperations(move.get().actor());
        move.get().action().perform();
        if (log.countOperations(move.get().actor()) > performedCount) {
          orderWaits.addAll(listOrderWaits(moves, move.get(), operationCounts));
        }
        finder.collectEvents();
        if (captureStates) {
          captureStates(context.stores(), log.getCompletedSteps(), states);
        }
      }
      log.replaceEvents(
          context
              .seed()
              .resolveAccesses(log.getCompletedSteps().stream().map(RunStep::event).toList()));
      List<RunStep> steps = List.copyOf(log.getCompletedSteps());
      List<UnknownRead> reads =
          context.seed().findUnknownReads(steps.stream().map(RunStep::event).toList()).stream()
              .filter(read -> !read.incidental())
              .filter(
                  read ->
                      context.recordedBuild()
                          || !new IntroducedState(context.plan(), schedule.mode(), steps)
                              .explainsRead(read))
              .sorted(Comparator.comparing(read -> !read.placeholders().isEmpty()))
              .toList();
      log.setUnknownReads(reads);
      reads = context.randomKeys().omitRandomKeys(reads, steps);
      Verdict.Inconclusive doubt =
          reads.isEmpty() || context.placeholders().isCleared(steps, reads)
              ? findDoubt(context, finder, steps)
              : createDoubt(reads.get(0), steps);
      return new RunResult(
          new Run(schedule.actorOrder(), steps, context.stores().snapshotState()),
          log.listOperations(),
          states,
          listSideEffects(context, steps),
          doubt,
          blocked,
          orderWaits,
          finder.getFeasibility(),
          ComparedValues.of(context.testbed().listComparisons()),
          doubt == null && !blocked ? prefixes.listResults() : List.of(),
          context.createCheckpoint(schedule));
    } finally {
      context.testbed().endRun();
    }
  }

  /** Adds to {@code states} one for each further step. Only a write or a message changes it. */
  private static void captureStates(StoreSet stores, List<RunStep> steps, List<StoreState> states)
      throws IOException {
    List<RunStep> added = steps.subList(states.size(), steps.size());
    boolean changed =
        states.isEmpty()
            || added.stream()
                .map(RunStep::event)
                .anyMatch(event -> Events.isDelivery(event) || mayChangeStore(event));
    states.addAll(
        Collections.nCopies(
            added.size(), changed ? stores.snapshotState() : states.get(states.size() - 1)));
  }

  /** A commit has no accesses. */
  private static boolean mayChangeStore(Event event) {
    return event.kind() == EventKind.COMMAND
        && (event.accesses().isEmpty() || Events.isWrite(event) || Events.isPublish(event));
  }

  /**
   * Lists the actors that the outside order holds back while the operation {@code selected} is
   * released.
   */
  static List<OrderWait> listOrderWaits(
      List<Move> moves, Move selected, List<Integer> operationCounts) {
    return selected.isHeldBack() || selected.actor() == RunStep.SHARED_ACTOR
        ? List.of()
        : moves.stream()
            .map(Move::actor)
            .distinct()
            .filter(
                actor ->
                    actor != RunStep.SHARED_ACTOR
                        && moves.stream()
                            .filter(move -> move.actor() == actor)
                            .allMatch(Move::isHeldBack))
            .map(actor -> new OrderWait(actor, operationCounts))
            .toList();
  }

  private static Verdict.@Nullable Inconclusive findDoubt(
      RunContext context, MoveFinder finder, List<RunStep> steps) {
    return context.stores().findRealClockRead(steps.stream().map(RunStep::event).toList()).isEmpty()
        ? finder.getDoubt()
        : new Verdict.Inconclusive(
            "A command, or a routine, view or trigger that it runs, reads its server's clock, which the sandbox cannot advance",
            "pass the service's time to that command");
  }

  private static List<SideEffect> listSideEffects(RunContext context, List<RunStep> steps) {
    List<SideEffect> effects = new ArrayList<>(context.testbed().listSideEffects());
    effects.addAll(context.stores().listSideEffects(steps.stream().map(RunStep::event).toList()));
    return effects;
  }

  private static Verdict.Inconclusive createDoubt(UnknownRead read, List<RunStep> steps) {
    return new Verdict.Inconclusive(
        read.reason(),
        read.remedy(),
        steps.stream()
            .map(RunStep::event)
            .filter(event -> event.getId().equals(read.command()))
            .map(event -> OperationQuery.ofRead(event.origin(), read.resource()))
            .map(
                query ->
                    read.rowKey().isEmpty()
                        ? query
                        : query.withFallback(
                            OperationQuery.ofAccesses(
                                new Resource(read.resource().store(), read.rowKey(), ""))))
            .findFirst()
            .orElse(null));
  }

  /**
   * Prefers a move that is useful and allowed, and among those the scheduled actor's. A move that
   * the outside order holds back comes last, when the actor that it waits for has nothing left to
   * do.
   */
  static Optional<Move> selectMove(
      List<Move> moves, Schedule schedule, Predicate<Schedule.Segment> isCompleted) {
    List<Integer> priority = new ArrayList<>(List.of(RunStep.SHARED_ACTOR));
    schedule.segments().stream()
        .filter(isCompleted.negate())
        .map(Schedule.Segment::actor)
        .forEach(priority::add);
    priority.addAll(schedule.actorOrder());
    return moves.stream()
        .min(
            Comparator.comparing(
                    (Move move) ->
                        Collections.max(List.of(move.readiness(), Move.Readiness.SLEEPING)))
                .thenComparingInt(move -> priority.indexOf(move.actor()))
                .thenComparing(Move::readiness));
  }
}
