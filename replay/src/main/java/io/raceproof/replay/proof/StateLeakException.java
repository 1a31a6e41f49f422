package io.raceproof.replay.proof;

/** Warm processes may remember earlier runs, so the plan must start again with less reuse. */
final class StateLeakException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ProcessReuse nextReuse;

  StateLeakException(ProcessReuse nextReuse) {
    this.nextReuse = nextReuse;
  }

  ProcessReuse getNextReuse() {
    return nextReuse;
  }
}
