package io.raceproof.replay.proof;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.replay.plan.TraceBuilder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PathCoverageTest {
  private final PathCoverage coverage =
      new PathCoverage(
          TraceBuilder.planPair(
              createSale(1, "stock:7"), createSale(2, "stock:7"), Declarations.NONE),
          null);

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

  @Test
  void aLockThatExcludesOnlyInTheSandboxExplainsNoAnomaly() {
    TraceBuilder waiting =
        new TraceBuilder(2, 100, 140)
            .addAccess(130, AccessType.READ, "stock:7", 0)
            .addAccess(135, AccessType.WRITE, "stock:7", -1);

    assertThat(
            coverage.findUnexplainedAnomaly(List.of(createRun(createSale(1, "stock:7"), waiting))))
        .isPresent();
  }

  @Test
  void aReadThatFollowsTheWriteItLacksMustBeStaleInSomeRun() {
    TraceBuilder first = createSale(1, "stock:7");
    PathCoverage lagging = createCoverage(first, createLateSale(1));
    Run serial = createRun(first, createLateSale(0));

    assertThat(lagging.findUnexplainedStaleRead(List.of(serial))).isPresent();
    assertThat(lagging.findUnexplainedStaleRead(List.of(createRun(first, createLateSale(1)))))
        .isEmpty();
    assertThat(createCoverage(first, createLateSale(0)).findUnexplainedStaleRead(List.of(serial)))
        .isEmpty();
  }

  @Test
  void checksOfDisjointRangesDoNotStandForOverlappingOnes() {
    TraceBuilder first = createBooking(1, 10, 0);
    TraceBuilder second = createBooking(2, 20, 0);
    PathCoverage ranges = createCoverage(first, second);
    Run unaware = createRun(first, second);
    Run aware = createRun(first, createBooking(2, 20, 1));
    Run refused =
        createRun(first, new TraceBuilder(2, 100, 140).addRedis(110, "ZCOUNT room:7 20 22 -> 1"));

    assertThat(ranges.findDisjointChecks(List.of(unaware))).isPresent();
    assertThat(ranges.findDisjointChecks(List.of(unaware, aware))).isEmpty();
    assertThat(ranges.findDisjointChecks(List.of(unaware, refused))).isEmpty();
    assertThat(
            coverage.findDisjointChecks(
                List.of(createRun(createSale(1, "stock:7"), createSale(2, "stock:7")))))
        .isEmpty();
  }

  @Test
  void idempotencyKeysThatDifferedInProductionMustDifferInSomeRun() {
    Dependency charge =
        new Dependency(
            new Glob("POST"),
            new Glob("*/charges"),
            Dependency.Kind.EFFECT,
            new Dependency.IdempotencyKey(Dependency.IdempotencyKey.Location.FIELD, "key"),
            /* repeatable= */ true);
    Declarations declarations = new Declarations(List.of(charge), List.of(), List.of());
    PathCoverage charges =
        new PathCoverage(
            TraceBuilder.planPair(createCharge(1, "a"), createCharge(2, "b"), declarations), null);
    Run deduplicated = createRun(createCharge(1, "c"), createCharge(2, "c"));
    Run repeated = createRun(createCharge(1, "c"), createCharge(2, "d"));

    assertThat(charges.findUnrepeatedKeys(List.of(deduplicated))).isPresent();
    assertThat(charges.findUnrepeatedKeys(List.of(deduplicated, repeated))).isEmpty();
  }

  private static TraceBuilder createCharge(long traceId, String key) {
    return createRefusal(traceId)
        .addCall(112, 115, "/charges?key=" + key, "{}")
        .addAccess(120, AccessType.WRITE, "stock:7", 0);
  }

  private static PathCoverage createCoverage(TraceBuilder first, TraceBuilder second) {
    return new PathCoverage(TraceBuilder.planPair(first, second, Declarations.NONE), null);
  }

  private static TraceBuilder createBooking(long traceId, int firstDay, int bookingCount) {
    return new TraceBuilder(traceId, 100, 140)
        .addRedis(110, "ZCOUNT room:7 %d %d -> %d".formatted(firstDay, firstDay + 2, bookingCount))
        .addRedis(120, "ZADD room:7 %d guest -> 1".formatted(firstDay));
  }

  private static TraceBuilder createLateSale(long stock) {
    return new TraceBuilder(2, 100, 240)
        .addAccess(200, AccessType.READ, "stock:7", stock)
        .addAccess(220, AccessType.WRITE, "stock:7", stock - 1);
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
