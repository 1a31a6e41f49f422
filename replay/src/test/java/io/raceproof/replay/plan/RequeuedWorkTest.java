package io.raceproof.replay.plan;

import static io.raceproof.protocol.event.AccessType.APPEND;
import static io.raceproof.protocol.event.AccessType.READ;
import static io.raceproof.protocol.event.AccessType.UPDATE;
import static io.raceproof.protocol.event.AccessType.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequeuedWorkTest {
  private final TraceBuilder sweep =
      new TraceBuilder(2, 2_000, 2_900)
          .addAccess(2_100, APPEND, "queue", 7)
          .addAccess(2_200, READ, "task:7", 0);
  private final TraceBuilder firstWorker = createWorker(1, 1_000, "queue");

  @Test
  void plansTheSweepBetweenBothWorkers() {
    assertThat(planFurtherActors(createWorker(3, 3_000, "queue")))
        .singleElement()
        .satisfies(
            plan ->
                assertThat(plan.actors().roots())
                    .map(root -> root.position().traceId())
                    .containsExactly(1L, 2L, 3L));
  }

  @Test
  void omitsAWorkerOfAnotherQueue() {
    assertThat(planFurtherActors(createWorker(3, 3_000, "other-queue"))).isEmpty();
  }

  @Test
  void omitsAWorkerThatStartedAfterTheFirstHadFinished() {
    assertThat(planFurtherActors(createWorker(3, 9_000, "queue"))).isEmpty();
  }

  private List<ReplayPlan> planFurtherActors(TraceBuilder secondWorker) {
    return new Planner(
            TraceBuilder.createCandidate(sweep, firstWorker, secondWorker),
            Declarations.NONE,
            service -> true)
        .planFurtherActors();
  }

  private static TraceBuilder createWorker(long traceId, long startMicros, String queue) {
    return new TraceBuilder(traceId, startMicros, startMicros + 6_000)
        .addAccess(startMicros + 100, UPDATE, queue, 7)
        .addAccess(startMicros + 5_000, WRITE, "task:7", 1);
  }
}
