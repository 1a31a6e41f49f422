package io.raceproof.replay.schedule;

import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Keeps a serial order serial while one of its actors repeats a command or a call. In a suspect run
 * that repetition yields, as a spin lock must. Here the later actors have not started, so the loop
 * waits for none of them, and ends as it does when its actor runs without them.
 */
final class SerialLoops {
  private SerialLoops() {}

  /**
   * Returns {@code moves}, with those of {@code repetitions} ready that an unstarted later actor of
   * {@code actorOrder} would otherwise overtake.
   */
  static List<Move> resumeLoops(
      List<Move> moves, Set<Move> repetitions, List<Integer> actorOrder, IntPredicate hasStarted) {
    return moves.stream()
        .map(
            move ->
                repetitions.contains(move)
                        && hasOnlyFutileMoves(moves, move.actor())
                        && precedesOnlyUnstartedActors(actorOrder, move.actor(), hasStarted)
                    ? new Move(move.actor(), Move.Readiness.READY, move.action())
                    : move)
        .toList();
  }

  /** The loop may wait for another task of its own actor. */
  private static boolean hasOnlyFutileMoves(List<Move> moves, int actor) {
    return moves.stream()
        .filter(move -> move.actor() == actor)
        .allMatch(move -> move.readiness().compareTo(Move.Readiness.FUTILE) >= 0);
  }

  private static boolean precedesOnlyUnstartedActors(
      List<Integer> actorOrder, int actor, IntPredicate hasStarted) {
    int index = actorOrder.indexOf(actor);
    return index >= 0
        && index < actorOrder.size() - 1
        && actorOrder.subList(index + 1, actorOrder.size()).stream().noneMatch(hasStarted::test);
  }
}
