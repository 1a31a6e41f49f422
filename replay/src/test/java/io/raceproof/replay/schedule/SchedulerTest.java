package io.raceproof.replay.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.replay.plan.TraceBuilder;
import org.junit.jupiter.api.Test;

class SchedulerTest {
  private static final int READ_COUNT = 1100;

  @Test
  void moveLimitFailureNamesARecordingThatExceedsTheLimit() {
    assertThat(
            Scheduler.createMoveLimitFailure(
                TraceBuilder.planPair(createRequest(1), createRequest(2), Declarations.NONE)))
        .hasMessageContaining("2204 recorded events, but a run is limited to 2000 steps");
  }

  private static TraceBuilder createRequest(long traceId) {
    TraceBuilder request = new TraceBuilder(traceId, 0, 2 * READ_COUNT);
    for (int index = 0; index < READ_COUNT; index++) {
      request.addAccess(index, AccessType.READ, "price:" + index, 1);
    }
    return request.addAccess(READ_COUNT, AccessType.WRITE, "total", 1);
  }
}
