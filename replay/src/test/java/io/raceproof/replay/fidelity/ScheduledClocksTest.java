package io.raceproof.replay.fidelity;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.TraceBuilder;
import io.raceproof.replay.schedule.Counterparts;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ScheduledClocksTest {
  /** The writer reads the clock before and after its write, and the loader before its read. */
  private final ReplayPlan plan =
      TraceBuilder.planPair(
          new TraceBuilder(1, 0, 100_000)
              .addClockReadings(5, 16)
              .addAccess(15_000, AccessType.WRITE, "price", 120),
          new TraceBuilder(2, 1, 100_000)
              .addClockReadings(60)
              .addAccess(60_500, AccessType.READ, "price", 120),
          Declarations.NONE);

  private final Run recordedOrder = TraceBuilder.createSerialRun(plan);

  @Test
  void keepsTheReadingsOfProductionsOrder() {
    assertThat(ScheduledClocks.delayReadings(plan, new Counterparts(plan), recordedOrder))
        .isEmpty();
  }

  @Test
  void delaysTheReadingsAfterAStepThatIsHeldBack() {
    Run reversed =
        new Run(
            List.of(1, 0),
            recordedOrder.steps().stream()
                .sorted(Comparator.comparing(RunStep::actorIndex).reversed())
                .toList(),
            recordedOrder.finalState());

    assertThat(
            ScheduledClocks.delayReadings(plan, new Counterparts(plan), reversed)
                .orElseThrow()
                .recording()
                .streamEvents()
                .filter(event -> event.kind() == EventKind.VALUES)
                .flatMap(event -> ConsumedValue.decodeAll(event.operation().request()).stream())
                .map(reading -> TimeUnit.NANOSECONDS.toMillis(reading.value())))
        .containsExactly(5L, 63L, 60L);
  }
}
