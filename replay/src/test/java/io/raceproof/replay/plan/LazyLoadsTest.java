package io.raceproof.replay.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.run.RunStep;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LazyLoadsTest {
  private static final Event TOKEN_CALL =
      new TraceBuilder(1, 100, 140).addCall(101, 102, "/token", "abc").getLastEvent();

  private final ReplayPlan plan =
      TraceBuilder.planPair(createDebit(1), createDebit(2), Declarations.NONE);
  private final List<RunStep> recordedPath =
      TraceBuilder.createSerialRun(plan).steps().stream()
          .filter(step -> step.event().kind() != EventKind.ENTRY)
          .toList();
  private final LazyLoads loads = new LazyLoads();

  @Test
  void learnsOnceACallThatOnlyTheFirstRunMakes() {
    assertThat(addOmitted(TOKEN_CALL, recordedPath, /* recordedBuild= */ true)).isTrue();
    assertThat(loads.contains(TOKEN_CALL)).isTrue();
    assertThat(addOmitted(TOKEN_CALL, recordedPath, /* recordedBuild= */ true)).isFalse();
  }

  @Test
  void learnsOnlyAReadOfAKeyThatNoActorUses() {
    assertThat(addOmitted(createAccess(AccessType.READ, "balance"), recordedPath, true)).isFalse();
    assertThat(addOmitted(createAccess(AccessType.WRITE, "rate"), recordedPath, true)).isFalse();
    assertThat(addOmitted(createAccess(AccessType.READ, "rate"), recordedPath, true)).isTrue();
  }

  @Test
  void learnsNothingFromAnotherPathThanProductions() {
    assertThat(addOmitted(TOKEN_CALL, List.of(), /* recordedBuild= */ true)).isFalse();
  }

  @Test
  void learnsOnlyReadsFromANewBuild() {
    assertThat(addOmitted(createAccess(AccessType.READ, "rate"), recordedPath, false)).isTrue();
    assertThat(addOmitted(TOKEN_CALL, recordedPath, /* recordedBuild= */ false)).isFalse();
  }

  @Test
  void disabledLoadsAreStepsAndAreNotLearnedAgain() {
    assertThat(loads.tryDisable()).isFalse();
    assertThat(addOmitted(TOKEN_CALL, recordedPath, /* recordedBuild= */ true)).isTrue();

    assertThat(loads.tryDisable()).isTrue();

    assertThat(addOmitted(TOKEN_CALL, recordedPath, /* recordedBuild= */ true)).isFalse();
    assertThat(loads.contains(TOKEN_CALL)).isFalse();
  }

  private boolean addOmitted(Event omitted, List<RunStep> repetition, boolean recordedBuild) {
    List<RunStep> first = new ArrayList<>(repetition);
    first.add(0, new RunStep(0, "0 omitted#0", omitted, RunStep.Execution.LIVE));
    return loads.addOmitted(plan, first, repetition, recordedBuild);
  }

  private static Event createAccess(AccessType type, String key) {
    return new TraceBuilder(1, 100, 140).addAccess(101, type, key, 1).getLastEvent();
  }

  private static TraceBuilder createDebit(long traceId) {
    return new TraceBuilder(traceId, 100, 140).addAccess(130, AccessType.WRITE, "balance", traceId);
  }
}
