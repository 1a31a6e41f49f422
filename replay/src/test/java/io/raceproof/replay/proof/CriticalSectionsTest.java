package io.raceproof.replay.proof;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.replay.plan.TraceBuilder;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CriticalSectionsTest {
  @ParameterizedTest
  @CsvSource({
    "CLAIM, FAILED_CLAIM, DELETE, DELETE, true",
    "UPDATE, UPDATE, DELETE, DELETE, true",
    "INCREMENT, INCREMENT, DELETE, DELETE, true",
    "INCREMENT, INCREMENT, INCREMENT, DELETE, false",
    "UPDATE, UPDATE, UPDATE, UPDATE, false",
    "INCREMENT, INCREMENT, DELETE, READ, false",
    "INCREMENT, READ, DELETE, DELETE, false",
    "WRITE, WRITE, DELETE, DELETE, false"
  })
  void loserMustNotDeleteALockOfAnyForm(
      AccessType acquisition,
      AccessType loserAttempt,
      AccessType loserRelease,
      AccessType release,
      boolean expectsDoubt) {
    List<RunStep> steps =
        List.of(
            createStep(0, acquisition),
            createStep(1, loserAttempt),
            createStep(1, loserRelease),
            createStep(0, release));

    assertThat(
            CriticalSections.findForeignRelease(
                    new Run(List.of(0, 1), steps, new StoreState(List.of())))
                .isPresent())
        .isEqualTo(expectsDoubt);
  }

  private static RunStep createStep(int actor, AccessType type) {
    return new RunStep(
        actor,
        "",
        new TraceBuilder(actor + 1, 100, 140).addAccess(110, type, "lock:7", 1).getLastEvent(),
        RunStep.Execution.LIVE);
  }
}
