package io.raceproof.replay.experiment;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.oracle.experiment.Probe;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.replay.plan.TraceBuilder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ProbePathsTest {
  private static final Probe PROBE = new Probe(1, Map.of());
  private static final Event READ =
      new TraceBuilder(1, 100, 140).addAccess(110, AccessType.READ, "price", 1).getLastEvent();
  private static final Optional<Run> CACHE_HIT = createRun(List.of());
  private static final Optional<Run> CACHE_MISS =
      createRun(List.of(new RunStep(0, "read#0", READ, RunStep.Execution.LIVE)));

  private final ProbePaths paths = new ProbePaths();

  @Test
  void trustsARunWithEveryRecordedCommand() {
    assertThat(paths.isTrusted(PROBE, CACHE_MISS, List.of(READ))).isTrue();
  }

  @Test
  void trustsAnOmittedCommandOnlyIfThatProbeOmitsItAfterTheActorsToo() {
    paths.addRun(PROBE, CACHE_MISS);
    paths.addRun(new Probe(2, Map.of()), CACHE_HIT);
    assertThat(paths.isTrusted(PROBE, CACHE_HIT, List.of(READ))).isFalse();

    paths.addRun(PROBE, CACHE_HIT);
    assertThat(paths.isTrusted(PROBE, CACHE_HIT, List.of(READ))).isTrue();
  }

  @Test
  void trustsThePathOfAnActorThatFollowedAnother() {
    Event write =
        new Event(
            READ.kind(),
            READ.origin(),
            Site.of(
                "shop", "POST /pay", List.of(new CodeFrame("Shop", "storePrice", "Shop.java", 7))),
            READ.position(),
            READ.task(),
            READ.operation(),
            List.of(),
            List.of());
    RunStep first = new RunStep(0, "0 read#0", READ, RunStep.Execution.LIVE);
    RunStep second = new RunStep(1, "1 read#0", READ, RunStep.Execution.LIVE);

    paths.addActors(createRun(List.of(first)).orElseThrow());
    assertThat(paths.isTrusted(PROBE, CACHE_MISS, List.of(READ, write))).isFalse();

    paths.addActors(createRun(List.of(first, second)).orElseThrow());
    assertThat(paths.isTrusted(PROBE, CACHE_MISS, List.of(READ, write))).isTrue();
    assertThat(paths.isTrusted(PROBE, CACHE_HIT, List.of(READ, write))).isFalse();
  }

  @Test
  void trustsAFailureOnlyIfTheProbeFailsAfterTheActorsToo() {
    assertThat(paths.isTrusted(PROBE, Optional.empty(), List.of())).isFalse();

    paths.addRun(PROBE, Optional.empty());
    assertThat(paths.isTrusted(PROBE, Optional.empty(), List.of())).isTrue();
  }

  private static Optional<Run> createRun(List<RunStep> steps) {
    return Optional.of(new Run(List.of(0), steps, new StoreState(List.of())));
  }
}
