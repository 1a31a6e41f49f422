package io.raceproof.replay.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import org.junit.jupiter.api.Test;

class LiveSetTest {
  private final LiveSet liveSet =
      TraceBuilder.planPair(createWrite(1), createWrite(2), Declarations.NONE).liveSet();
  private final Event call =
      new TraceBuilder(1, 100, 140).addCall(110, 120, "/review", "").getLastEvent();

  @Test
  void startsOneProcessForAServiceThatTheRecordingLacks() {
    assertThat(liveSet.addCallee(call)).isFalse();

    assertThat(liveSet.addUnrecordedCallee(call, "reviews")).isTrue();

    assertThat(liveSet.isForwarded(call)).isTrue();
    assertThat(liveSet.findLiveEntry(call).orElseThrow().origin().service()).isEqualTo("reviews");
    assertThat(liveSet.addUnrecordedCallee(call, "reviews")).isFalse();
    assertThat(liveSet.getOrigins()).hasSize(3);
  }

  @Test
  void sendsAnUnrecordedCallToALiveProcessOfItsService() {
    liveSet.addUnrecordedCallee(call, "shop");

    assertThat(liveSet.getOrigins())
        .hasSize(2)
        .contains(liveSet.findLiveEntry(call).orElseThrow().origin());
  }

  @Test
  void slicesManyHopsInFewProcesses() {
    assertThat(planHops(8).getScope()).isEqualTo(Scope.WHOLE);
    assertThat(planHops(9).getScope()).isEqualTo(Scope.ANY_ORDER);
  }

  private static LiveSet planHops(int hopCount) {
    return TraceBuilder.planPair(
            createHops(1, hopCount), createHops(2, hopCount), Declarations.NONE)
        .liveSet();
  }

  private static TraceBuilder createHops(long traceId, int hopCount) {
    TraceBuilder trace = new TraceBuilder(traceId, 100, 140);
    for (int index = 0; index < hopCount; index++) {
      String name = "hop-" + (char) ('a' + index);
      trace
          .addCall(101 + index, 102 + index, "/" + name, "")
          .addCallee(
              "steps",
              new TraceBuilder(traceId, 101 + index, 102 + index)
                  .addAccess(101 + index, AccessType.INCREMENT, name, traceId));
    }
    return trace.addAccess(130, AccessType.WRITE, "stock", traceId);
  }

  private static TraceBuilder createWrite(long traceId) {
    return new TraceBuilder(traceId, 100, 140).addAccess(130, AccessType.WRITE, "stock", traceId);
  }
}
