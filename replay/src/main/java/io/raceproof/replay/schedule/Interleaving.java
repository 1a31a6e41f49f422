package io.raceproof.replay.schedule;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The partial order of one executed run. It stands for every run that differs only in the order of
 * independent operations. Immutable.
 *
 * <p>Operations are compared between runs by actor and position only, because keys may hold ids
 * that each run generates anew. A list of <em>turns</em> names the actor of each operation.
 */
final class Interleaving {
  private final int actorCount;
  private final Set<String> exclusiveStepKeys;
  private final List<List<Node>> operationsByActor = new ArrayList<>();
  private final List<Race> races = new ArrayList<>();

  /**
   * An operation, with the number of each actor's operations that happen before it.
   *
   * @param position its index among its actor's operations
   * @param strictClock as {@code clock}, and with increments ordered too
   */
  record Node(Footprint footprint, int position, List<Integer> clock, List<Integer> strictClock) {
    int getActor() {
      return footprint.actor();
    }

    boolean conflictsWith(Node other) {
      return getActor() != other.getActor()
          && footprint.findDependence(other.footprint) == Footprint.Dependence.STATE;
    }
  }

  /** Two conflicting operations that no third one orders. */
  record Race(Node earlier, Node later, Footprint.Dependence dependence) {}

  /** The operations with {@code exclusiveStepKeys} all depend on each other. */
  Interleaving(List<Footprint> footprints, int actorCount, Set<String> exclusiveStepKeys) {
    this.exclusiveStepKeys = Set.copyOf(exclusiveStepKeys);
    this.actorCount = actorCount;
    for (int actor = 0; actor < actorCount; actor++) {
      operationsByActor.add(new ArrayList<>());
    }
    Deque<Node> latestFirst = new ArrayDeque<>();
    footprints.forEach(footprint -> latestFirst.push(addOperation(footprint, latestFirst)));
  }

  private Node addOperation(Footprint footprint, Deque<Node> latestFirst) {
    List<Node> own = operationsByActor.get(footprint.actor());
    List<Integer> clock = new ArrayList<>(Collections.nCopies(actorCount, 0));
    List<Integer> strictClock = new ArrayList<>(clock);
    if (!own.isEmpty()) {
      Node previous = own.get(own.size() - 1);
      advanceClock(clock, previous, previous.clock);
      advanceClock(strictClock, previous, previous.strictClock);
    }
    Node operation = new Node(footprint, own.size(), clock, strictClock);
    for (Node earlier : latestFirst) {
      if (clock.get(earlier.getActor()) > earlier.position) {
        continue;
      }
      Footprint.Dependence dependence =
          exclusiveStepKeys.contains(footprint.stepKey())
                  && exclusiveStepKeys.contains(earlier.footprint.stepKey())
              ? Footprint.Dependence.STATE
              : footprint.findDependence(earlier.footprint);
      if (dependence == Footprint.Dependence.VISIBILITY
          && strictClock.get(earlier.getActor()) <= earlier.position) {
        races.add(new Race(earlier, operation, dependence));
      }
      if (dependence != Footprint.Dependence.NONE) {
        advanceClock(strictClock, earlier, earlier.strictClock);
      }
      if (dependence == Footprint.Dependence.STATE) {
        races.add(new Race(earlier, operation, dependence));
        advanceClock(clock, earlier, earlier.clock);
      }
    }
    own.add(operation);
    return operation;
  }

  private void advanceClock(List<Integer> clock, Node predecessor, List<Integer> predecessorClock) {
    for (int actor = 0; actor < actorCount; actor++) {
      int count = predecessorClock.get(actor) + (actor == predecessor.getActor() ? 1 : 0);
      clock.set(actor, Math.max(clock.get(actor), count));
    }
  }

  List<Race> listRaces() {
    return races;
  }

  List<Node> listOperations(int actor) {
    return operationsByActor.get(actor);
  }

  /** Whether some actor can run to its end before any other starts. */
  boolean hasIndependentActor() {
    return IntStream.range(0, actorCount)
        .anyMatch(
            actor -> allowsPrefix(Collections.nCopies(listOperations(actor).size(), actor), false));
  }

  boolean hasConflict(Node operation) {
    return operationsByActor.stream().flatMap(List::stream).anyMatch(operation::conflictsWith);
  }

  /**
   * Whether an equivalent run starts with {@code turns}. If {@code strict}, increments keep their
   * order.
   */
  boolean allowsPrefix(List<Integer> turns, boolean strict) {
    int[] counts = new int[actorCount];
    for (int actor : turns) {
      if (counts[actor] == listOperations(actor).size()) {
        return false;
      }
      Node next = listOperations(actor).get(counts[actor]++);
      List<Integer> clock = strict ? next.strictClock : next.clock;
      if (IntStream.range(0, actorCount).anyMatch(other -> counts[other] < clock.get(other))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the turns that perform {@code advanced}, and everything that does not happen after
   * {@code delayed}, with few preemptions.
   */
  List<Integer> listReversedTurns(Node delayed, Node advanced) {
    int[] limits = new int[actorCount];
    for (int actor = 0; actor < actorCount; actor++) {
      limits[actor] =
          (int)
              listOperations(actor).stream()
                  .filter(each -> each.clock.get(delayed.getActor()) <= delayed.position)
                  .count();
    }
    limits[delayed.getActor()] = delayed.position;
    limits[advanced.getActor()] = advanced.position + 1;
    // On a tie, the advanced actor goes last, so that it continues before the delayed operation.
    return IntStream.rangeClosed(1, actorCount)
        .mapToObj(offset -> listTurns(limits, (advanced.getActor() + offset) % actorCount))
        .min(Comparator.comparingInt(this::countPreemptions))
        .orElseThrow();
  }

  /** Lets the actors in rotation go as far as the order allows, up to their {@code limits}. */
  private List<Integer> listTurns(int[] limits, int firstActor) {
    List<Integer> turns = new ArrayList<>();
    int[] counts = new int[actorCount];
    int turnCount = IntStream.of(limits).sum();
    for (int actor = firstActor; turns.size() < turnCount; actor = (actor + 1) % actorCount) {
      for (Node next : listOperations(actor).subList(counts[actor], limits[actor])) {
        if (IntStream.range(0, actorCount)
            .anyMatch(
                other -> counts[other] < Math.min(limits[other], next.strictClock.get(other)))) {
          break;
        }
        counts[actor]++;
        turns.add(actor);
      }
    }
    return turns;
  }

  /** Counts the switches away from an actor that has further operations in this run. */
  int countPreemptions(List<Integer> turns) {
    return (int)
        OperationOrder.createSchedule(turns, actorCount).segments().stream()
            .filter(segment -> segment.operationCount() < listOperations(segment.actor()).size())
            .count();
  }
}
