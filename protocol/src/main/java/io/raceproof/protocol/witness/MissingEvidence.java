package io.raceproof.protocol.witness;

/**
 * Why a candidate is incomplete.
 *
 * @param emitterId the emitter whose events are missing; 0 if unknown
 * @param firstSequence the first affected batch; -1 if unknown
 * @param lastSequence the last affected batch; -1 if the range is open
 */
public record MissingEvidence(
    Cause cause, long emitterId, long firstSequence, long lastSequence, String detail) {
  public enum Cause {
    MISSING_BATCH,
    LATE_BATCH,
    GAP,
    UNSEALED,
    INDETERMINATE_WRITE,
    PARTIAL_TRACE,
    UNRECORDED_WRITE,
    EVICTED
  }
}
