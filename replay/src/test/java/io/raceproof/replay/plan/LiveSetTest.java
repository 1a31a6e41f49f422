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

  private static TraceBuilder createWrite(long traceId) {
    return new TraceBuilder(traceId, 100, 140).addAccess(130, AccessType.WRITE, "stock", traceId);
  }
}
