package io.raceproof.replay.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SerialLoopsTest {
  private static final List<Integer> ORDER = List.of(1, 0);

  private final Move repetition = new Move(1, Move.Readiness.FUTILE, () -> {});
  private final Move laterActor = new Move(0, Move.Readiness.READY, () -> {});

  @Test
  void finishesALoopBeforeTheNextActorStarts() {
    assertThat(selectAction(List.of(laterActor, repetition), Set.of(repetition), Set.of(1)))
        .isSameAs(repetition.action());
  }

  @Test
  void yieldsToAStartedActorThatMayHoldTheLock() {
    assertThat(selectAction(List.of(laterActor, repetition), Set.of(repetition), Set.of(0, 1)))
        .isSameAs(laterActor.action());
  }

  @Test
  void yieldsToAnotherTaskOfItsOwnActor() {
    Move sleep = new Move(1, Move.Readiness.SLEEPING, () -> {});

    assertThat(selectAction(List.of(laterActor, repetition, sleep), Set.of(repetition), Set.of(1)))
        .isSameAs(sleep.action());
  }

  @Test
  void leavesABlockedCommandFutile() {
    assertThat(selectAction(List.of(laterActor, repetition), Set.of(), Set.of(1)))
        .isSameAs(laterActor.action());
  }

  private static Move.Action selectAction(
      List<Move> moves, Set<Move> repetitions, Set<Integer> startedActors) {
    return Scheduler.selectMove(
            SerialLoops.resumeLoops(moves, repetitions, ORDER, startedActors::contains),
            Schedule.ofReference(ORDER),
            segment -> false)
        .orElseThrow()
        .action();
  }
}
