package io.raceproof.replay.schedule;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.Scope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Dynamic partial-order reduction: each race of an executed run yields the schedule that reverses
 * it, which runs unless an equivalent one has. Schedules with the fewest preemptions come first, so
 * the first harmful one needs no minimization. Not thread-safe.
 *
 * <p>Increments never race with each other. Their order distinguishes only schedules with one
 * preemption, so that a counter in every service does not multiply the runs. The same holds for a
 * read and a write that a transaction should hide from each other.
 */
public final class ScheduleSearch {
  /** Keeps production's order within every bound on the search. */
  private static final int MAX_RUNS_BEFORE_PRODUCTION = 8;

  private static final int MAX_PRODUCTION_RUN_COUNT = 3;

  /** That scope only looks for the harm that production showed, and another one clears the race. */
  private static final int MAX_RECORDED_ORDER_RUN_COUNT = 8;

  private final ReplayPlan plan;
  private final Counterparts counterparts;
  private final int actorCount;
  private final Optional<SubtreeCheck> subtrees;
  private final List<Interleaving> explored = new ArrayList<>();
  private final List<List<Footprint>> runs = new ArrayList<>();

  /** The operations that were seen to hold or wait for a lock that no command shows. */
  private final Set<String> exclusiveStepKeys = new HashSet<>();

  private final Map<LockWait, Interleaving> waits = new HashMap<>();
  private final Map<Interleaving, List<OrderWait>> orderWaits = new HashMap<>();
  private final Set<Schedule> takenSchedules = new HashSet<>();
  private final Map<Schedule, List<Footprint>> blockedRuns = new HashMap<>();
  private final Deque<Schedule> initialSchedules = new ArrayDeque<>();
  private final PriorityQueue<Reversal> reversals =
      new PriorityQueue<>(
          Comparator.comparingInt(Reversal::preemptionCount)
              .thenComparing(reversal -> !reversal.contested())
              .thenComparingInt(Reversal::sequenceNumber));
  private int reversalCount;
  private @Nullable Reversal currentReversal;
  private @Nullable Schedule pendingProduction;
  private @Nullable Schedule currentProduction;
  private int productionRunCount;

  /** Among many stubs, hardly any other schedule takes production's path through the caches. */
  private boolean startsWithProduction;

  /**
   * Runs the later operation of {@code race} before {@code delayed}, of the earlier one's actor.
   */
  private record Reversal(
      Interleaving source,
      Interleaving.Race race,
      Interleaving.Node delayed,
      List<Integer> turns,
      int preemptionCount,
      boolean contested,
      int sequenceNumber) {
    boolean isEarlierPreemption() {
      return delayed.position() < race.earlier().position();
    }
  }

  public ScheduleSearch(ReplayPlan plan, Counterparts counterparts) {
    this.plan = plan;
    this.counterparts = counterparts;
    actorCount = plan.actors().size();
    subtrees = plan.liveSet().findOmittedCallers().map(callers -> new SubtreeCheck(plan, callers));
    pendingProduction = estimateProductionSchedule(plan, counterparts);
    startsWithProduction = plan.liveSet().getScope() == Scope.RECORDED_ORDER;
  }

  /** Returns every order of every non-empty subset of {@code actors}, shortest first. */
  public static List<List<Integer>> listOrders(List<Integer> actors) {
    List<List<Integer>> orders = new ArrayList<>(List.of(List.of()));
    for (int index = 0; index < orders.size(); index++) {
      List<Integer> prefix = orders.get(index);
      actors.stream()
          .filter(actor -> !prefix.contains(actor))
          .forEach(actor -> orders.add(Stream.concat(prefix.stream(), Stream.of(actor)).toList()));
    }
    return orders.subList(1, orders.size());
  }

  /** Returns production's interleaving, assuming that the actors repeat their recorded steps. */
  public static Schedule estimateProductionSchedule(ReplayPlan plan, Counterparts counterparts) {
    List<RunStep> operations = new ArrayList<>();
    for (int actor : plan.listActors()) {
      plan.eventsByActor().get(actor).stream()
          .filter(event -> event.kind() == EventKind.COMMAND || event.kind() == EventKind.CALL)
          .filter(event -> plan.liveSet().contains(event) && plan.isCounted(event))
          .sorted(Events.BY_START)
          .map(
              event ->
                  new RunStep(actor, counterparts.getStepKey(event), event, RunStep.Execution.LIVE))
          .forEach(operations::add);
    }
    return OperationOrder.createSchedule(
        OperationOrder.listProductionTurns(plan, operations, counterparts), plan.actors().size());
  }

  /** Whether production's own order has run, or is equivalent to a run. */
  public boolean hasRunProductionOrder() {
    return pendingProduction == null;
  }

  /** Makes the serial {@code order} a suspect schedule, which keeps the outside order. */
  public void addSerialSuspect(List<Integer> order) {
    initialSchedules.add(new Schedule(Schedule.Mode.SUSPECT, List.of(), order));
  }

  /** Makes {@code schedule} precede all others. */
  public void addFirstSchedule(Schedule schedule) {
    initialSchedules.addFirst(schedule);
    startsWithProduction = false;
  }

  /** Continues the search from a serial run of all actors. */
  public void addRun(RunResult result) {
    subtrees.ifPresent(check -> check.checkSerialRun(result.run()));
    addFootprints(result);
  }

  private void addFootprints(RunResult result) {
    Set<Resource> inertQueues = collectInertQueues(result);
    List<Footprint> footprints =
        Footprint.listAll(result).stream()
            .map(footprint -> footprint.omitResources(plan::ignoresOrderOf))
            .map(footprint -> footprint.omitResources(inertQueues::contains))
            .toList();
    runs.add(footprints);
    addInterleaving(footprints);
  }

  /** The order of a queue is irrelevant if its consumers have only used inert keys. */
  private Set<Resource> collectInertQueues(RunResult result) {
    Set<Resource> inertQueues = new HashSet<>();
    Set<Resource> otherQueues = new HashSet<>();
    for (Event delivery : result.run().streamEvents().filter(Events::isDelivery).toList()) {
      List<Event> operations =
          result
              .run()
              .streamEvents()
              .filter(event -> event.position().traceId() == delivery.position().traceId())
              .filter(event -> event.kind() == EventKind.COMMAND || event.kind() == EventKind.CALL)
              .toList();
      boolean inert =
          !operations.isEmpty()
              && operations.stream()
                  .allMatch(
                      event -> event.messages().isEmpty() && plan.accessesOnlyInertKeys(event));
      delivery.messages().stream()
          .map(Footprint::getQueue)
          .forEach((inert ? inertQueues : otherQueues)::add);
    }
    inertQueues.removeAll(otherQueues);
    return inertQueues;
  }

  private void addInterleaving(List<Footprint> footprints) {
    Interleaving interleaving = new Interleaving(footprints, actorCount, exclusiveStepKeys);
    explored.add(interleaving);
    interleaving.listRaces().forEach(race -> addReversal(interleaving, race, race.earlier()));
  }

  /** Reports the run of the {@code schedule} that {@link #takeSchedule} has just returned. */
  public void addResult(Schedule schedule, RunResult result) {

    if (schedule.segments().isEmpty()) {
      addRun(result);
    } else {
      subtrees.ifPresent(check -> check.checkInterleavedRun(result.run()));
      addFootprints(result);
    }
    orderWaits.put(explored.get(explored.size() - 1), result.orderWaits());
    if (result.blocked()) {
      blockedRuns.put(schedule, runs.get(runs.size() - 1));
    }
    if (schedule.equals(currentProduction) && ++productionRunCount < MAX_PRODUCTION_RUN_COUNT) {
      // A step that production did not take, as to fill a cache, shifts the segments.
      List<Integer> turns =
          OperationOrder.listProductionTurns(plan, result.operations(), counterparts);
      pendingProduction =
          isExplored(turns, false) ? null : OperationOrder.createSchedule(turns, actorCount);
    }
  }

  private void addWait(LockWait wait) {
    waits.put(wait, new Interleaving(wait.run(), actorCount, exclusiveStepKeys));
    if (exclusiveStepKeys.addAll(wait.listStepKeys())) {
      explored.clear();
      reversals.clear();
      runs.forEach(this::addInterleaving);
    }
  }

  /** Returns the next schedule to run, or nothing once the search has ended. */
  public Optional<Schedule> takeSchedule() {
    if (plan.liveSet().getScope() == Scope.RECORDED_ORDER
        && takenSchedules.size() >= MAX_RECORDED_ORDER_RUN_COUNT) {
      return Optional.empty();
    }
    Schedule schedule;
    do {
      schedule = pollSchedule();
    } while (schedule != null && !takenSchedules.add(schedule));
    return Optional.ofNullable(schedule);
  }

  private @Nullable Schedule pollSchedule() {
    if (currentReversal != null) {
      reviewReversal(currentReversal);
    }
    currentReversal = null;
    if (startsWithProduction && pendingProduction != null) {
      return takeProductionSchedule();
    }
    if (!initialSchedules.isEmpty()) {
      return initialSchedules.remove();
    }
    Reversal next = peekReversal();
    if (runs.stream()
        .map(run -> run.stream().map(Footprint::actor).toList())
        .anyMatch(
            turns -> OperationOrder.createSchedule(turns, actorCount).equals(pendingProduction))) {
      pendingProduction = null;
    }
    if (pendingProduction != null
        && (next == null
            || next.preemptionCount > 1
            || takenSchedules.size() >= MAX_RUNS_BEFORE_PRODUCTION)) {
      return takeProductionSchedule();
    }
    currentReversal = reversals.poll();
    return next == null ? null : OperationOrder.createSchedule(next.turns, actorCount);
  }

  private @Nullable Schedule takeProductionSchedule() {
    currentProduction = pendingProduction;
    pendingProduction = null;
    return currentProduction;
  }

  /** Continues from a run that did not follow {@code reversal}. */
  private void reviewReversal(Reversal reversal) {
    List<Footprint> blockedRun =
        blockedRuns.get(OperationOrder.createSchedule(reversal.turns, actorCount));
    if (!isExplored(reversal.turns, false) && !breaksOutsideOrder(reversal.turns)) {
      addEarlierPreemptions(reversal, blockedRun != null);
    }
    if (blockedRun != null) {
      LockWait.find(blockedRun, reversal.turns).ifPresent(this::addWait);
    }
  }

  /** Discards the first reversals while they have run or are known to block. */
  private @Nullable Reversal peekReversal() {
    while (!reversals.isEmpty()) {
      Reversal next = reversals.element();
      if (isExplored(next.turns, next.preemptionCount <= 1 && !next.isEarlierPreemption())
          || breaksOutsideOrder(next.turns)) {
        reversals.remove();
      } else if (waits.entrySet().stream()
          .anyMatch(wait -> wait.getKey().blocks(next.turns, wait.getValue()))) {
        addEarlierPreemptions(reversals.remove(), true);
      } else {
        return next;
      }
    }
    return null;
  }

  /**
   * With more actors, the held-back one may be a bystander of the reversal, which is then still
   * possible.
   */
  private boolean breaksOutsideOrder(List<Integer> turns) {
    return actorCount == 2
        && orderWaits.entrySet().stream()
            .anyMatch(
                run -> run.getValue().stream().anyMatch(wait -> wait.blocks(turns, run.getKey())));
  }

  private boolean isExplored(List<Integer> turns, boolean strict) {
    return explored.stream().anyMatch(interleaving -> interleaving.allowsPrefix(turns, strict));
  }

  /**
   * The code did not follow {@code failed}, so the delayed actor holds something that the other
   * needs. It took that with an earlier conflicting command or, if the run was blocked outside any
   * gate, at a point that no command shows: a monitor, a server's only thread or a row lock.
   */
  private void addEarlierPreemptions(Reversal failed, boolean blocked) {
    if (failed.isEarlierPreemption()) {
      return;
    }
    Interleaving source = failed.source;
    List<Interleaving.Node> operations = source.listOperations(failed.delayed.getActor());
    // The earliest point goes first: if it blocks, its wait covers the later ones.
    for (int position = 0; position < failed.delayed.position(); position++) {
      Interleaving.Node operation = operations.get(position);
      boolean mayAcquire =
          blocked
              ? exclusiveStepKeys.contains(operation.footprint().stepKey())
                  || source.hasConflict(operation)
                  || (position > 0 && source.hasConflict(operations.get(position - 1)))
              : operation.conflictsWith(failed.race.later());
      if (mayAcquire) {
        addReversal(source, failed.race, operation);
      }
    }
  }

  private void addReversal(Interleaving source, Interleaving.Race race, Interleaving.Node delayed) {
    List<Integer> turns = source.listReversedTurns(delayed, race.later());
    int preemptionCount = source.countPreemptions(turns);
    if (race.dependence() == Footprint.Dependence.VISIBILITY && preemptionCount > 1) {
      return;
    }
    boolean contested =
        race.later().footprint().accesses().stream()
            .anyMatch(access -> plan.isContested(access.resource().key()));
    reversals.add(
        new Reversal(source, race, delayed, turns, preemptionCount, contested, reversalCount++));
  }
}
