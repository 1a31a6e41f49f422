package io.raceproof.agent.context;

import io.raceproof.redaction.Redactor;

/**
 * What a hook captured of a completed operation, before redaction, classification and encoding. It
 * must reference nothing that the application can still modify.
 */
public interface ContentSource {
  /** Runs once, normally on the emitter's thread. {@code redactor} is the entry's. */
  EventContent createContent(Redactor redactor);

  /** Estimates the memory that the source retains. */
  long estimateBytes();

  /**
   * Frees what was captured, once the event is built or sampled out. The host may keep the source
   * reachable.
   */
  default void discardContent() {}
}
