package io.raceproof.replay.schedule;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.run.RunStep;
import java.util.List;
import java.util.Optional;

/** Recognizes the failed attempts to take a lock or semaphore that is made of a counter. */
final class CounterAttempts {
  private CounterAttempts() {}

  /**
   * Whether the first of {@code steps} is an increment, its actor has done nothing since but revert
   * it, and the counter has the same value as before it.
   */
  static boolean isFruitless(List<RunStep> steps) {
    List<RunStep> ownSteps =
        steps.stream()
            .filter(step -> step.actorIndex() == steps.get(0).actorIndex())
            .filter(step -> step.event().kind() != EventKind.VALUES)
            .toList();
    Access attempt = findIncrement(steps.get(0)).orElse(null);
    return attempt != null
        && ownSteps.size() == 2
        && findIncrement(ownSteps.get(1))
            .filter(revert -> revert.resource().equals(attempt.resource()))
            .filter(revert -> computeDelta(revert) == -computeDelta(attempt))
            .isPresent()
        && steps.stream()
            .flatMap(step -> step.event().accesses().stream())
            .filter(access -> access.type().isWrite())
            .filter(write -> write.resource().overlaps(attempt.resource()))
            .reduce((earlier, later) -> later)
            .filter(last -> last.after().isKnownEqual(attempt.before()))
            .isPresent();
  }

  private static Optional<Access> findIncrement(RunStep step) {
    List<Access> accesses = step.event().accesses();
    return accesses.stream()
        .filter(access -> accesses.size() == 1 && access.type() == AccessType.INCREMENT)
        .findFirst();
  }

  private static long computeDelta(Access increment) {
    return increment.after().number() - increment.before().number();
  }
}
