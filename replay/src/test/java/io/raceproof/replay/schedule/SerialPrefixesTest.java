package io.raceproof.replay.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.run.RunStep;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SerialPrefixesTest {
  private static final List<Integer> ORDER = List.of(2, 0, 1);
  private static final Move SECOND = createMove(0, Move.Readiness.READY);
  private static final Move THIRD = createMove(1, Move.Readiness.READY);

  @Test
  void prefixEndsWhenOnlyLaterActorsCanMove() {
    assertThat(SerialPrefixes.isBoundary(ORDER, 1, SECOND, List.of(SECOND, THIRD))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, RunStep.SHARED_ACTOR})
  void prefixDoesNotEndWhileItHasAMoveThatTheScheduleDefers(int actor) {
    Move retry = createMove(actor, Move.Readiness.FUTILE);

    assertThat(SerialPrefixes.isBoundary(ORDER, 1, SECOND, List.of(retry, SECOND))).isFalse();
  }

  @Test
  void prefixDoesNotEndIfTheNextActorIsSkipped() {
    assertThat(SerialPrefixes.isBoundary(ORDER, 1, THIRD, List.of(THIRD))).isFalse();
  }

  private static Move createMove(int actor, Move.Readiness readiness) {
    return new Move(actor, readiness, () -> {});
  }
}
