package io.raceproof.agent.context;

/** Concurrent work whose result a task can consume. Implementations are thread-safe. */
public interface Joinable {
  /** Orders the later steps of {@code joiner} after this work. Does nothing if it has not ended. */
  void joinInto(Task joiner);
}
