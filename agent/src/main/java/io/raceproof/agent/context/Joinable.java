package io.raceproof.agent.context;

/** Concurrent work whose result a task can consume. Implementations are thread-safe. */
public interface Joinable {
  /**
   * Stands for work that the agent no longer knows. Joining it makes the joiner's labels inexact.
   */
  Joinable UNKNOWN = joiner -> joiner.clock.markInexact();

  /** Orders the later steps of {@code joiner} after this work. Does nothing if it has not ended. */
  void joinInto(Task joiner);
}
