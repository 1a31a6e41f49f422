package io.raceproof.replay.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Resource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedingCountersTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INCR sold -> 21; SET copy 21 -> OK | INCR sold -> 22; SET copy 22 -> OK",
        "INCR sold -> 21; SET copy n:21 -> OK | INCR sold -> 22; SET copy n:22 -> OK",
        "INCR sold -> 21; SET copy 210 -> OK | INCR sold -> 22; SET copy 221 -> OK",
        "INCR sold -> 21; SET copy silver -> OK | INCR sold -> 22; SET copy gold -> OK",
        "RPUSH sold a -> 21; SET copy 21 -> OK | RPUSH sold b -> 22; SET copy 22 -> OK",
        "INCRBY sold 70 -> 930; SET tier low -> OK | INCRBY sold 80 -> 1010; SET tier low -> OK"
      })
  void couplesACounterThatMayDecideTheStoredValue(String first, String second) {
    ReplayPlan slice = planSlice(first, second);

    assertThat(slice.liveSet().listFeedingCounters()).map(Resource::key).containsExactly("sold");
    assertThat(slice.liveSet().getInertKeys().contains(slice.contested())).isFalse();
    assertThat(slice.liveSet().listAnchors(slice.contested(), /* withCoupled= */ true))
        .containsAll(
            slice.recording().streamEvents().filter(event -> !event.accesses().isEmpty()).toList());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INCR hits -> 21; GET a -> 210; SET copy 210 -> OK | INCR hits -> 22; GET b -> 221; SET copy 221 -> OK",
        "INCR hits -> 21; SET copy 21 -> OK | INCR hits -> 22; SET copy 21 -> OK",
        "INCR a -> 21; SET copy 21 -> OK | INCR b -> 22; SET copy 22 -> OK",
        "INCRBY sold 7 -> 9; GET n -> 1; SET n 2 -> OK | INCRBY sold 7 -> 16; GET n -> 1; SET n 2 -> OK"
      })
  void leavesAnUnusedResultOutOfASlice(String first, String second) {
    assertThat(planSlice(first, second).liveSet().listFeedingCounters()).isEmpty();
  }

  @Test
  void leavesACounterOutOfASliceIfTheRequestsSupplyTheStoredValues() {
    ReplayPlan slice =
        TraceBuilder.planPair(
                buildTrace(1, "INCR hits -> 21; SET copy 210 -> OK").setExchange("/set/210", "ok"),
                buildTrace(2, "INCR hits -> 22; SET copy 221 -> OK").setExchange("/set/221", "ok"),
                Declarations.NONE)
            .withScope(Scope.ANY_ORDER);

    assertThat(slice.liveSet().listFeedingCounters()).isEmpty();
  }

  private static ReplayPlan planSlice(String first, String second) {
    return TraceBuilder.planPair(buildTrace(1, first), buildTrace(2, second), Declarations.NONE)
        .withScope(Scope.ANY_ORDER);
  }

  private static TraceBuilder buildTrace(long traceId, String commands) {
    TraceBuilder trace = new TraceBuilder(traceId, 100, 140);
    for (String command : commands.split("; ", -1)) {
      trace.addRedis(110, command);
    }
    return trace;
  }
}
