package io.raceproof.replay.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.event.ValueSummary;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IssueOrderTest {
  private static final ValueSummary VALUE = ValueSummary.ofNumber(1);

  private final TraceBuilder trace = new TraceBuilder(1, 100, 200);

  @ParameterizedTest
  @CsvSource({"300, 250, true", "250, 300, false", "180, 150, false"})
  void ordersSiblingsThatWereReversedAfterTheResponse(
      long firstMicros, long secondMicros, boolean ordered) {
    Event first =
        trace.addForkedAccess(firstMicros, AccessType.WRITE, "status", VALUE).getLastEvent();
    Event second =
        trace.addForkedAccess(secondMicros, AccessType.WRITE, "status", VALUE).getLastEvent();

    assertThat(listActors(first, second)).isEqualTo(ordered ? List.of(0, 1) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void ordersParentBeforeTaskThatFoundNothing(boolean absent) {
    Event read =
        trace
            .addForkedAccess(110, AccessType.READ, "order", absent ? ValueSummary.ABSENT : VALUE)
            .getLastEvent();
    Event write = trace.addAccess(150, AccessType.WRITE, "order", 2).getLastEvent();

    assertThat(listActors(read, write)).isEqualTo(absent ? List.of(1, 0) : List.of());
  }

  private List<Integer> listActors(Event forked, Event other) {
    Trace built = trace.build();
    ActorSet actors =
        new ActorSet.Branches(
            built.findRootEntry().orElseThrow(), forked.getPath().getPrefix(1), List.of());
    return new IssueOrder(new Recording(List.of(built))).listActors(actors, forked, other);
  }
}
