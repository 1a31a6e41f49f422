package io.raceproof.protocol.finding;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One root cause, or one signature that has no proof: an element of {@code findings --json}.
 *
 * @param assessment null without a proof, and for a proof of an earlier release
 * @param outcomeId what a decision about this finding applies to; null without a proof
 * @param reportedUnder the values of {@code reporting} under which the state is {@code CONFIRMED}
 */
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
    @Nullable Instant confirmedAt,
    @Nullable Assessment assessment,
    @Nullable String outcomeId,
    @Nullable OutcomeDecision decision,
    List<Reporting> reportedUnder) {
  /** Release 0.1.0 stored no {@code severity}, and no earlier release has {@code reportedUnder}. */
  public Finding {
    if (harm != null && severity == null) {
      severity = Severity.HIGH;
    }
    reportedUnder = Objects.requireNonNullElse(reportedUnder, listDefaultSettings(state));
  }

  /** Creates a finding without an assessment or a decision. */
  public Finding(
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
    this(
        id,
        state,
        reason,
        harm,
        severity,
        evidence,
        summary,
        resources,
        services,
        owners,
        occurrenceCount,
        firstSeenAt,
        confirmedAt,
        null,
        null,
        null,
        listDefaultSettings(state));
  }

  private static List<Reporting> listDefaultSettings(FindingState state) {
    return state == FindingState.CONFIRMED ? List.of(Reporting.values()) : List.of();
  }

  /** Whether a replay reproduced this race, and it is no report in any state. */
  public boolean isUnreported() {
    return assessment != null && confirmedAt == null;
  }

  public FindingKind getKind() {
    if (((state == FindingState.SUPPRESSED || state == FindingState.FIXED) && isUnreported())
        || (state == FindingState.BENIGN
            && decision != null
            && decision.decision() == Decision.ACCEPTABLE)) {
      return FindingKind.ANOMALY;
    }
    return state == FindingState.SUPPRESSED && harm == null
        ? FindingKind.CANDIDATE
        : FindingKind.of(state);
  }

  /** Returns {@code reason} without its remedy. */
  public String getCause() {
    int index = reason.lastIndexOf(Verdict.REMEDY_SEPARATOR);
    return index < 0 ? reason : reason.substring(0, index);
  }

  /** Returns the declaration or action that would decide this finding, or an empty string. */
  public String getRemedy() {
    return reason.substring(
        Math.min(reason.length(), getCause().length() + Verdict.REMEDY_SEPARATOR.length()));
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
        confirmedAt,
        assessment,
        outcomeId,
        decision,
        newState == state ? reportedUnder : List.of());
  }

  public Finding withId(String newId) {
    return new Finding(
        newId,
        state,
        reason,
        harm,
        severity,
        evidence,
        summary,
        resources,
        services,
        owners,
        occurrenceCount,
        firstSeenAt,
        confirmedAt,
        assessment,
        outcomeId,
        decision,
        reportedUnder);
  }

  /**
   * Returns this finding with the resources, services, owners and occurrences of all {@code
   * members}, which include it.
   */
  public Finding withTotalsOf(List<Finding> members) {
    return withTotalsOf(members, members.stream().mapToLong(Finding::occurrenceCount).sum());
  }

  /** As {@link #withTotalsOf(List)}, for members that share occurrences. */
  public Finding withTotalsOf(List<Finding> members, long totalOccurrenceCount) {
    return new Finding(
        id,
        state,
        reason,
        harm,
        severity,
        evidence,
        summary,
        mergeLists(members, Finding::resources),
        mergeLists(members, Finding::services),
        mergeLists(members, Finding::owners),
        totalOccurrenceCount,
        members.stream()
            .map(Finding::firstSeenAt)
            .min(Comparator.naturalOrder())
            .orElse(firstSeenAt),
        members.stream()
            .filter(member -> member.state == state)
            .map(Finding::confirmedAt)
            .filter(Objects::nonNull)
            .min(Comparator.naturalOrder())
            .orElse(null),
        assessment,
        outcomeId,
        decision,
        mergeLists(members, Finding::reportedUnder).stream().sorted().toList());
  }

  private <T> List<T> mergeLists(List<Finding> members, Function<Finding, List<T>> toList) {
    return Stream.concat(Stream.of(this), members.stream())
        .map(toList)
        .flatMap(List::stream)
        .distinct()
        .toList();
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
        confirmedAt,
        assessment,
        outcomeId,
        decision,
        reportedUnder);
  }
}
