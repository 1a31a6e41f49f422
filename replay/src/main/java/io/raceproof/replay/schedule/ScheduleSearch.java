package io.raceproof.replay.schedule;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lists the suspect schedules worth running, fewest preemptions first, so that the first harmful
 * one is minimal. Each is simulated on the actors' solo operations, and kept only if it orders
 * their conflicts unlike every serial order and every earlier schedule.
 */
public final class ScheduleSearch {
  private static final int MAX_SCHEDULE_COUNT = 40;
  private static final int MAX_PREEMPTION_POINT_COUNT = 24;
  private static final int MAX_EARLIER_POINT_COUNT = 3;
  private static final Set<AccessType> ADDITIONS = Set.of(AccessType.APPEND, AccessType.INCREMENT);

  private final List<List<RunStep>> operationsByActor;
  private final List<Conflict> conflicts = new ArrayList<>();

  /** {@code operationsByActor} holds the commands and calls of each actor's solo run. */
  public ScheduleSearch(List<List<RunStep>> operationsByActor) {
    this.operationsByActor = operationsByActor;
    List<Point> points =
        IntStream.range(0, operationsByActor.size())
            .boxed()
            .flatMap(
                actor ->
                    IntStream.range(0, operationsByActor.get(actor).size())
                        .mapToObj(index -> new Point(actor, index)))
            .filter(point -> !isImpliedByAcquisition(getEvent(point)))
            .toList();
    for (Point first : points) {
      for (Point second : points) {
        if (first.actor < second.actor && Events.conflict(getEvent(first), getEvent(second))) {
          conflicts.add(new Conflict(first, second));
        }
      }
    }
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
    List<List<RunStep>> operations = new ArrayList<>();
    for (int actor : plan.listActors()) {
      operations.add(
          plan.eventsByActor().get(actor).stream()
              .filter(event -> event.kind() == EventKind.COMMAND || event.kind() == EventKind.CALL)
              .filter(plan.liveSet()::contains)
              .map(
                  event ->
                      new RunStep(
                          actor, counterparts.getStepKey(event), event, RunStep.Execution.LIVE))
              .toList());
    }
    return new Schedule(
        Schedule.Mode.SUSPECT,
        new ScheduleSearch(operations).listProductionSegments(counterparts),
        plan.listActors());
  }

  public List<Schedule> listSchedules(Counterparts counterparts) {
    List<List<Integer>> orders =
        listOrders(IntStream.range(0, operationsByActor.size()).boxed().toList()).stream()
            .filter(order -> order.size() == operationsByActor.size())
            .toList();
    List<List<Schedule.Segment>> prefixes = new ArrayList<>();
    for (int length = 1; length <= 2; length++) {
      for (List<Integer> order : orders) {
        addPrefixes(List.of(), order.subList(0, length), prefixes);
      }
      if (length == 1) {
        prefixes.add(listProductionSegments(counterparts));
      }
    }
    List<Schedule> candidates =
        prefixes.stream()
            .distinct()
            .flatMap(
                segments ->
                    orders.stream()
                        .map(order -> new Schedule(Schedule.Mode.SUSPECT, segments, order)))
            .toList();
    // Additions commute, so schedules that differ only in their order come last.
    Set<Schedule> selected = new LinkedHashSet<>();
    for (List<Conflict> relevant :
        List.of(
            conflicts.stream().filter(conflict -> !onlyPerforms(conflict, ADDITIONS)).toList(),
            conflicts.stream()
                .filter(conflict -> !onlyPerforms(conflict, Set.of(AccessType.APPEND)))
                .toList())) {
      if (relevant.stream().allMatch(conflict -> onlyPerforms(conflict, ADDITIONS))) {
        continue;
      }
      Set<List<Boolean>> seen =
          Stream.concat(orders.stream().map(Schedule::ofReference), selected.stream())
              .map(schedule -> orderConflicts(schedule, relevant))
              .collect(Collectors.toCollection(HashSet::new));
      candidates.stream()
          .filter(schedule -> seen.add(orderConflicts(schedule, relevant)))
          .limit(selected.isEmpty() ? MAX_SCHEDULE_COUNT : MAX_SCHEDULE_COUNT / 5)
          .forEach(selected::add);
    }
    return List.copyOf(selected);
  }

  /**
   * Lists schedules that order the conflicts as {@code schedule} does, but preempt an actor before
   * the calls that lead to its conflicting command. There it holds no monitor or thread of their
   * callees.
   */
  public List<Schedule> listEarlierPreemptions(Schedule schedule) {
    return IntStream.range(0, MAX_EARLIER_POINT_COUNT)
        .mapToObj(
            level ->
                new Schedule(
                    schedule.mode(),
                    schedule.segments().stream()
                        .map(segment -> shortenSegment(segment, level))
                        .toList(),
                    schedule.actorOrder()))
        .filter(earlier -> !earlier.equals(schedule))
        .distinct()
        .toList();
  }

  /**
   * Ends {@code segment} before its last call but {@code level}, or else right after its last
   * conflict.
   */
  private Schedule.Segment shortenSegment(Schedule.Segment segment, int level) {
    int operationCount = segment.operationCount();
    for (int callCount = 0; callCount <= level && operationCount > 0; operationCount--) {
      Point last = new Point(segment.actor(), operationCount - 1);
      if (conflicts.stream()
          .anyMatch(
              conflict ->
                  (conflict.first.equals(last) || conflict.second.equals(last))
                      && !onlyPerforms(conflict, ADDITIONS))) {
        break;
      }
      callCount += getEvent(last).kind() == EventKind.CALL ? 1 : 0;
    }
    return new Schedule.Segment(segment.actor(), operationCount);
  }

  private void addPrefixes(
      List<Schedule.Segment> prefix, List<Integer> actors, List<List<Schedule.Segment>> prefixes) {
    if (prefix.size() == actors.size()) {
      prefixes.add(prefix);
      return;
    }
    int actor = actors.get(prefix.size());
    conflicts.stream()
        .flatMap(conflict -> Stream.of(conflict.first, conflict.second))
        .filter(point -> point.actor == actor)
        .map(Point::index)
        .distinct()
        .sorted()
        .limit(MAX_PREEMPTION_POINT_COUNT)
        .forEach(
            index ->
                addPrefixes(
                    Stream.concat(prefix.stream(), Stream.of(new Schedule.Segment(actor, index)))
                        .toList(),
                    actors,
                    prefixes));
  }

  private List<Schedule.Segment> listProductionSegments(Counterparts counterparts) {
    SortedMap<Long, Schedule.Segment> segmentsByTime = new TreeMap<>();
    conflicts.stream()
        .flatMap(conflict -> Stream.of(conflict.first, conflict.second))
        .distinct()
        .forEach(
            point ->
                counterparts
                    .findRecorded(operationsByActor.get(point.actor).get(point.index).stepKey())
                    .ifPresent(
                        recorded ->
                            segmentsByTime.put(
                                Events.isWrite(recorded)
                                    ? recorded.position().endMicros()
                                    : recorded.position().startMicros(),
                                new Schedule.Segment(point.actor, point.index + 1))));
    return List.copyOf(segmentsByTime.values());
  }

  /** Returns, for each conflict, whether {@code schedule} performs its first operation first. */
  private static List<Boolean> orderConflicts(Schedule schedule, List<Conflict> conflicts) {
    return conflicts.stream()
        .map(conflict -> findTurn(schedule, conflict.first) < findTurn(schedule, conflict.second))
        .toList();
  }

  private static int findTurn(Schedule schedule, Point point) {
    for (int turn = 0; turn < schedule.segments().size(); turn++) {
      Schedule.Segment segment = schedule.segments().get(turn);
      if (segment.actor() == point.actor && point.index < segment.operationCount()) {
        return turn;
      }
    }
    return schedule.segments().size() + schedule.actorOrder().indexOf(point.actor);
  }

  private boolean onlyPerforms(Conflict conflict, Set<AccessType> types) {
    return Stream.of(conflict.first, conflict.second)
        .flatMap(point -> getEvent(point).accesses().stream())
        .allMatch(access -> types.contains(access.type()));
  }

  /** The order in which actors take a lock decides the order of their other operations on it. */
  private static boolean isImpliedByAcquisition(Event event) {
    return event.accesses().stream()
        .allMatch(access -> access.resource().isLock() && access.type() != AccessType.CLAIM);
  }

  private Event getEvent(Point point) {
    return operationsByActor.get(point.actor).get(point.index).event();
  }

  private record Point(int actor, int index) {}

  private record Conflict(Point first, Point second) {}
}
