package io.raceproof.protocol.witness;

import io.raceproof.protocol.event.Origin;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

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

  /** Returns the words with which a {@code detail} about an emitter's batches starts. */
  public static String formatSubject(@Nullable Origin origin) {
    return origin == null
        ? "an unregistered emitter "
        : origin.service() + " (" + origin.instanceId() + ") ";
  }

  /** Returns {@code detail} without its subject, which may date from before the registration. */
  public String getPredicate(Origin origin) {
    return detail.replace(formatSubject(origin), "").replace(formatSubject(null), "");
  }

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
