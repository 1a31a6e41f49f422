package io.raceproof.agent.weave;

/** Receives gaps in coverage. Implementations are thread-safe and never block. */
public interface UnwatchedCounter {
  /** Counts one operation that was not recorded. {@code description} must hold no user data. */
  void countUnwatched(String library, String description);
}
