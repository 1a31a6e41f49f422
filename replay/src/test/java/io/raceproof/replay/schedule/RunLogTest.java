package io.raceproof.replay.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.TraceBuilder;
import java.util.List;
import java.util.Set;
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

  @Test
  void callsThatWaitTogetherAtOneSiteStandForSuccessiveRecordedOnes() {
    TraceBuilder trace = createWrite(1);
    Event first = trace.addCall(131, 134, "/charges", "ok").getLastEvent();
    Event second = trace.addCall(132, 135, "/charges", "ok").getLastEvent();
    ReplayPlan plan = TraceBuilder.planPair(createWrite(1), createWrite(2), Declarations.NONE);
    RunLog log = new RunLog(plan, new Counterparts(plan));

    Set<String> waitingKeys = log.peekKeys(List.of(first, second));
    log.addRelease(second, RunStep.Execution.RECORDED);
    log.addRelease(first, RunStep.Execution.RECORDED);

    assertThat(waitingKeys).hasSize(2).allMatch(log::hasPerformed);
  }

  private static TraceBuilder createWrite(long traceId) {
    return new TraceBuilder(traceId, 100, 140).addAccess(130, AccessType.WRITE, "stock", traceId);
  }
}
