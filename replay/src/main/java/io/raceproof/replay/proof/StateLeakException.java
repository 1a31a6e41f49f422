package io.raceproof.replay.proof;

import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import java.util.Map;

/** Warm processes may remember earlier runs, so the plan must start again with less reuse. */
final class StateLeakException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ProcessReuse nextReuse;
  private final transient Map<Schedule, RunResult> harmlessRuns;

  StateLeakException(ProcessReuse nextReuse) {
    this(nextReuse, Map.of());
  }

  /** {@code harmlessRuns} have passed screening and need not run again. */
  StateLeakException(ProcessReuse nextReuse, Map<Schedule, RunResult> harmlessRuns) {
    this.nextReuse = nextReuse;
    this.harmlessRuns = Map.copyOf(harmlessRuns);
  }

  Map<Schedule, RunResult> getHarmlessRuns() {
    return harmlessRuns;
  }

  ProcessReuse getNextReuse() {
    return nextReuse;
  }
}
