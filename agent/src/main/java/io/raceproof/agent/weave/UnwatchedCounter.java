package io.raceproof.agent.weave;

/** Receives gaps in coverage. Implementations are thread-safe and never block. */
public interface UnwatchedCounter {
  /** Counts one operation that was not recorded. {@code description} must hold no user data. */
  void countUnwatched(String library, String description);

  /** Reports that the hook for {@code library} failed or turned off, and so misses operations. */
  default void reportHookFailure(String library, String description) {
    countUnwatched(library, description);
  }
}
