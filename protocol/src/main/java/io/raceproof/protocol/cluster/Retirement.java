package io.raceproof.protocol.cluster;

/** Evidence that an emitter's process had ended by {@code atMicros}. Silence is not evidence. */
public record Retirement(long emitterId, Cause cause, long atMicros) {
  /** Every cause but {@code SHUTDOWN} leaves an unsealed tail of unknown size. */
  public enum Cause {
    SHUTDOWN,
    PROBE_REFUSED,
    SUCCESSOR,
    ORCHESTRATOR,
    OPERATOR
  }
}
