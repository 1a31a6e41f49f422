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
    @Nullable Severity severity,
    @Nullable Evidence evidence,
    String summary,
    List<String> resources,
    List<String> services,
    List<String> owners,
    long occurrenceCount,
    Instant firstSeenAt,
    @Nullable Instant confirmedAt) {
  /** Release 0.1.0 stored no {@code severity}. */
  public Finding {
    if (harm != null && severity == null) {
      severity = Severity.HIGH;
    }
  }

  public Finding withState(FindingState newState, String newReason) {
    return new Finding(
        id,
        newState,
        newReason,
        harm,
        severity,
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
        severity,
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
