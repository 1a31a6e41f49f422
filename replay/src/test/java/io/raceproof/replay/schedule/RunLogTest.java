package io.raceproof.replay.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.TraceBuilder;
import org.junit.jupiter.api.Test;

class RunLogTest {
  @Test
  void equalCallToAnotherServiceIsNoSpin() {
    ReplayPlan plan = TraceBuilder.planPair(createWrite(1), createWrite(2), Declarations.NONE);
    RunLog log = new RunLog(plan, new Counterparts(plan));
    TraceBuilder trace = createWrite(1);
    Event first = trace.addCall(131, 132, "/order", "ok").getLastEvent();
    Event repeated = trace.addCall(133, 134, "/order", "ok").getLastEvent();
    log.addRelease(first, RunStep.Execution.RECORDED);
    log.addCompletion(first);
    Operation call = repeated.operation();
    Event fannedOut =
        repeated.withOperation(
            new Operation(
                call.protocol(), "other:80", call.request(), call.response(), call.completion()));

    assertThat(log.isSpinning(repeated)).isTrue();
    assertThat(log.isSpinning(fannedOut)).isFalse();
  }

  private static TraceBuilder createWrite(long traceId) {
    return new TraceBuilder(traceId, 100, 140).addAccess(130, AccessType.WRITE, "stock", traceId);
  }
}
