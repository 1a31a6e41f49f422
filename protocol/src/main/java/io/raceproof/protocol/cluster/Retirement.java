package io.raceproof.protocol.cluster;

/** Evidence that an emitter's process had ended by {@code atMicros}. Silence is not evidence. */
public record Retirement(long emitterId, Cause cause, long atMicros) {
  /** Covers the error of the emitter's clock, and its commands that are still in transit. */
  private static final long MARGIN_MICROS = 300_000;

  /** Every cause but {@code SHUTDOWN} leaves an unsealed tail of unknown size. */
  public enum Cause {
    SHUTDOWN,
    PROBE_REFUSED,
    SUCCESSOR,
    ORCHESTRATOR,
    OPERATOR
  }

  /** Returns the time after which the emitter has no event, if this evidence is right. */
  public long getEndMicros() {
    return atMicros + MARGIN_MICROS;
  }
}
