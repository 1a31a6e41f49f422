package io.raceproof.protocol.batch;

import io.raceproof.protocol.event.LinkIds;
import java.util.Set;

/**
 * Events that an emitter did not send.
 *
 * @param patternIds the key patterns of the lost accesses; empty if no access was lost
 * @param allPatterns whether the lost patterns are unknown, so that the gap applies to all
 * @param keepsCalls whether no lost event is an {@link LinkIds#isOutsideWrite outside write}
 */
public record Gap(
    Cause cause,
    long startMicros,
    long endMicros,
    long eventCount,
    Set<Long> patternIds,
    boolean allPatterns,
    boolean keepsCalls) {
  public Gap(
      Cause cause,
      long startMicros,
      long endMicros,
      long eventCount,
      Set<Long> patternIds,
      boolean allPatterns) {
    this(
        cause,
        startMicros,
        endMicros,
        eventCount,
        patternIds,
        allPatterns,
        /* keepsCalls= */ false);
  }

  /** Stored by ordinal. */
  public enum Cause {
    SAMPLED_OUT,
    BUFFER_FULL,
    OVERSIZED_EVENT,
    HOOK_FAILURE,
    DISABLED,
    CLOCK_CORRECTED
  }
}
