package io.raceproof.agent.context;

/** The extent of a context on one thread. */
public sealed interface Resumption extends AutoCloseable permits Activation, AsyncContext {
  /** Restores the thread's previous context. */
  @Override
  void close();
}
