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
   * Whether a gap replaces the event, because its accesses would not conflict with those of a
   * process that knows the store's identity. Runs after {@link #createContent}.
   */
  default boolean isStoreUnknown() {
    return false;
  }

  /** Whether the operation is an HTTP call, other than GET, that no agent answered. */
  default boolean isOutsideWrite() {
    return false;
  }

  /**
   * Frees what was captured, once the event is built or sampled out. The host may keep the source
   * reachable.
   */
  default void discardContent() {}
}
