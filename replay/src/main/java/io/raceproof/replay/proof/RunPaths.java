package io.raceproof.replay.proof;

import io.raceproof.oracle.outcome.Behavior;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import java.util.List;

/** Compares the paths of runs whose data may differ. */
final class RunPaths {
  private RunPaths() {}

  /** Whether the same lines of code make the same kinds of access in the same order. */
  static boolean areEqual(Run first, Run second) {
    return describePath(first).equals(describePath(second));
  }

  private static List<List<Object>> describePath(Run run) {
    return run.steps().stream().filter(Behavior::isOperation).map(RunPaths::describeStep).toList();
  }

  private static List<Object> describeStep(RunStep step) {
    return List.of(
        step.stepKey(),
        step.event().site().frames(),
        step.event().operation().completion(),
        step.event().accesses().stream().map(Access::type).toList());
  }
}
