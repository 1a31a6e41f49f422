package io.raceproof.agent.weave;

import io.raceproof.protocol.batch.UnwatchedOperation;

/** Receives gaps in coverage. Implementations are thread-safe and never block. */
public interface UnwatchedCounter {
  /** Counts one operation that was not recorded. {@code description} must hold no user data. */
  void countUnwatched(String library, String description);

  /** Reports that the hook for {@code library} failed or turned off, and so misses operations. */
  default void reportHookFailure(String library, String description) {
    countUnwatched(library, description);
  }

  /**
   * Reports that code of the hook for {@code library} threw {@code failure}. Never throws, even on
   * a full heap.
   */
  default void reportFailure(String library, Throwable failure) {
    try {
      reportHookFailure(
          library,
          failure instanceof LinkageError
              ? UnwatchedOperation.DISABLED_HOOK_PREFIX + failure
              : "recording failed: " + failure.getClass().getName());
    } catch (VirtualMachineError ignored) {
      // Only the description is lost.
    }
  }
}
