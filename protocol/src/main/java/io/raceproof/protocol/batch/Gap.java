package io.raceproof.protocol.batch;

import java.util.Set;

/**
 * Events that an emitter did not send.
 *
 * @param patternIds the key patterns of the lost accesses; empty if no access was lost
 * @param allPatterns whether the lost patterns are unknown, so that the gap applies to all
 */
public record Gap(
    Cause cause,
    long startMicros,
    long endMicros,
    long eventCount,
    Set<Long> patternIds,
    boolean allPatterns) {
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
