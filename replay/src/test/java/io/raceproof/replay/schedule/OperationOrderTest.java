package io.raceproof.replay.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.TraceBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;

class OperationOrderTest {
  @Test
  void readPrecedesAConcurrentWriteUnlessItFoundItsValue() {
    assertThat(listTurns(createReader(5), createWriter(AccessType.WRITE, 7))).containsExactly(0, 1);
    assertThat(listTurns(createReader(7), createWriter(AccessType.WRITE, 7))).containsExactly(1, 0);
  }

  @Test
  void concurrentIncrementsFollowTheirResults() {
    TraceBuilder second =
        new TraceBuilder(1, 100, 140).addAccess(110, AccessType.INCREMENT, "price", 2);

    assertThat(listTurns(second, createWriter(AccessType.INCREMENT, 1))).containsExactly(1, 0);
  }

  /** The run takes the slow branch at 130 before the parallel one that read at 105. */
  @Test
  void slowParallelBranchDoesNotDelayAnAccessOfTheRace() {
    TraceBuilder reader =
        new TraceBuilder(1, 100, 140)
            .addAccess(130, AccessType.READ, "locale", 1)
            .addAccess(105, AccessType.READ, "price", 5);

    assertThat(listTurns(reader, createWriter(AccessType.WRITE, 7))).containsExactly(0, 0, 1);
  }

  private static TraceBuilder createReader(long value) {
    return new TraceBuilder(1, 100, 140).addAccess(110, AccessType.READ, "price", value);
  }

  private static TraceBuilder createWriter(AccessType type, long value) {
    return new TraceBuilder(2, 101, 140).addAccess(110, type, "price", value);
  }

  private static List<Integer> listTurns(TraceBuilder first, TraceBuilder second) {
    ReplayPlan plan = TraceBuilder.planPair(first, second, Declarations.NONE);
    return OperationOrder.listProductionTurns(
        plan,
        TraceBuilder.createSerialRun(plan).steps().stream()
            .filter(step -> step.event().kind() == EventKind.COMMAND)
            .toList(),
        new Counterparts(plan));
  }
}
