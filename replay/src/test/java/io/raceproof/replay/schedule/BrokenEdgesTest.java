package io.raceproof.replay.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.event.Event;
import io.raceproof.replay.plan.OutsideOrder;
import io.raceproof.replay.plan.TraceBuilder;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BrokenEdgesTest {
  @ParameterizedTest
  @CsvSource({
    "ORDERED, true, false, true",
    "ORDERED, true, true, true",
    "POSSIBLY_ORDERED, false, false, true",
    "POSSIBLY_ORDERED, false, true, false",
    "READY, true, false, false"
  })
  void recordsAnOutputThatAForcedMoveOvertook(
      Move.Readiness readiness, boolean certain, boolean senderHeldBack, boolean expectedBroken) {
    Event output = new TraceBuilder(1, 100, 200).getLastEvent();
    Move selected = new Move(1, readiness, () -> {});
    BrokenEdges edges = new BrokenEdges();

    edges.addUnmet(List.of(new OutsideOrder.Edge(0, output, certain)));
    edges.addSelection(
        selected,
        senderHeldBack
            ? List.of(selected, new Move(0, Move.Readiness.ORDERED, () -> {}))
            : List.of(selected));

    assertThat(edges.listOutputs().contains(output)).isEqualTo(expectedBroken);
  }
}
