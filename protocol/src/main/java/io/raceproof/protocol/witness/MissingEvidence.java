package io.raceproof.protocol.witness;

import java.util.Comparator;

/**
 * Why a candidate is incomplete.
 *
 * @param emitterId the emitter whose events are missing; 0 if unknown
 * @param firstSequence the first affected batch; -1 if unknown
 * @param lastSequence the last affected batch; -1 if the range is open
 */
public record MissingEvidence(
    Cause cause, long emitterId, long firstSequence, long lastSequence, String detail) {
  /**
   * Late and missing batches first, so that a truncated list omits gap records and anonymous
   * causes.
   */
  public static final Comparator<MissingEvidence> DISPLAY_ORDER =
      Comparator.comparing((MissingEvidence evidence) -> evidence.emitterId == 0)
          .thenComparing(evidence -> evidence.cause == Cause.GAP)
          .thenComparing(evidence -> evidence.cause != Cause.LATE_BATCH);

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
