package io.raceproof.replay.proof;

import io.raceproof.replay.schedule.Schedule;
import java.util.Set;

/** Warm processes may remember earlier runs, so the plan must start again with less reuse. */
final class StateLeakException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ProcessReuse nextReuse;
  private final transient Set<Schedule> harmlessSchedules;

  StateLeakException(ProcessReuse nextReuse) {
    this(nextReuse, Set.of());
  }

  /** {@code harmlessSchedules} have passed screening and need not run again. */
  StateLeakException(ProcessReuse nextReuse, Set<Schedule> harmlessSchedules) {
    this.nextReuse = nextReuse;
    this.harmlessSchedules = Set.copyOf(harmlessSchedules);
  }

  Set<Schedule> getHarmlessSchedules() {
    return harmlessSchedules;
  }

  ProcessReuse getNextReuse() {
    return nextReuse;
  }
}
