package io.raceproof.replay.proof;

/** Warm processes may remember earlier runs, so the plan must start again on fresh ones. */
final class StateLeakException extends RuntimeException {
  private static final long serialVersionUID = 1L;
}
