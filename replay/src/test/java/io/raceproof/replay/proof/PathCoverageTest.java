package io.raceproof.replay.proof;

import org.junit.jupiter.api.Test;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.Run;
import io.raceproof.replay.plan.TraceBuilder;
import io.raceproof.protocol.run.RunStep;
import java.util.ArrayList;
import io.raceproof.protocol.event.Event;
import java.util.List;
import static org.assertj.core.api.Assertions.assertThat;

class PathCoverageTest {
  private final PathCoverage coverage =
      new PathCoverage(TraceBuilder.planPair(createSale(1, "stock:7"), createSale(2, "stock:7"), Declarations.NONE), null);

  @Test
  void eachActorMustRepeatItsWrite() {
    Run first = createRun(createSale(1, "stock:7"), createRefusal(2));
    Run second = createRun(createRefusal(1), createSale(2, "stock:7"));

    assertThat(coverage.findUnrepeatedWork(List.of(first))).isPresent();
    assertThat(coverage.findUnrepeatedWork(List.of(first, second))).isEmpty();
  }

  @Test
  void aWriteToAnotherKeyIsNoEvidence() {
    Run run = createRun(createSale(1, "metrics:requests"), createSale(2, "metrics:requests"));

    assertThat(coverage.findUnrepeatedWork(List.of(run))).isPresent();
  }

  @Test
  void anAnomalyNeedsOneRunWithTheWorkOfBothActors() {
    Run first = createRun(createSale(1, "stock:7"), createRefusal(2));
    Run second = createRun(createRefusal(1), createSale(2, "stock:7"));
    Run both = createRun(createSale(1, "stock:7"), createSale(2, "stock:7"));

    assertThat(coverage.findUnexplainedAnomaly(List.of(first, second))).isPresent();
    assertThat(coverage.findUnexplainedAnomaly(List.of(first, both))).isEmpty();
    assertThat(coverage.omitsWork(first, both)).isTrue();
    assertThat(coverage.omitsWork(both, first)).isFalse();
  }

  private static TraceBuilder createRefusal(long traceId) {
    return new TraceBuilder(traceId, 100, 140).addAccess(110, AccessType.READ, "stock:7", 1);
  }

  private static TraceBuilder createSale(long traceId, String key) {
    return createRefusal(traceId).addAccess(120, AccessType.WRITE, key, 0);
  }

  private static Run createRun(TraceBuilder... actors) {
    List<RunStep> steps = new ArrayList<>();
    for (int actor = 0; actor < actors.length; actor++) {
      for (Event event : actors[actor].build().events()) {
        steps.add(new RunStep(actor, "", event, RunStep.Execution.LIVE));
      }
    }
    return new Run(List.of(0, 1), steps, new StoreState(List.of()));
  }
}
