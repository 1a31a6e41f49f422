package io.raceproof.protocol.finding;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One root cause, or one signature that has no proof: an element of {@code findings --json}. */
public record Finding(
    String id,
    FindingState state,
    String reason,
    @Nullable Harm harm,
    @Nullable Evidence evidence,
    String summary,
    List<String> resources,
    List<String> services,
    List<String> owners,
    long occurrenceCount,
    Instant firstSeenAt,
    @Nullable Instant confirmedAt) {
  public Finding withState(FindingState newState, String newReason) {
    return new Finding(
        id,
        newState,
        newReason,
        harm,
        evidence,
        summary,
        resources,
        services,
        owners,
        occurrenceCount,
        firstSeenAt,
        confirmedAt);
  }

  public Finding withOwners(List<String> newOwners) {
    return new Finding(
        id,
        state,
        reason,
        harm,
        evidence,
        summary,
        resources,
        services,
        newOwners,
        occurrenceCount,
        firstSeenAt,
        confirmedAt);
  }
}
