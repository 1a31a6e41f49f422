package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.DecisionTable;
import io.raceproof.controller.state.Report;
import io.raceproof.controller.state.ReportTable;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.Suppression;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.OutcomeDecision;
import io.raceproof.protocol.finding.OutcomeKey;
import io.raceproof.protocol.finding.Reporting;
import io.raceproof.protocol.json.Json;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the leader's configuration and the owners' decisions to stored facts. Use it under the
 * state's lock.
 */
record FindingPolicy(
    Configuration configuration, DecisionTable decisions, ReportTable reports, LocalDate today) {
  private static final Set<FindingState> SUPPRESSIBLE_STATES =
      Set.of(FindingState.CONFIRMED, FindingState.ANOMALY, FindingState.INCONCLUSIVE);

  static FindingPolicy of(ControllerState state, Configuration configuration, Instant now) {
    return new FindingPolicy(
        configuration,
        state.getDecisions(),
        state.getReports(),
        LocalDate.ofInstant(now, ZoneOffset.UTC));
  }

  /** Returns the state of {@code report} before suppressions. */
  FindingState deriveState(Report report) {
    return report
        .findClosedState()
        .orElseGet(
            () ->
                configuration
                    .reporting()
                    .deriveState(report.getProof().assessment(), getAnswer(report)));
  }

  /** Returns the finding of one variant, without owners or suppressions. */
  Finding describeReport(Report report) {
    Report.ProofSummary proof = report.getProof();
    Diagnosis diagnosis = proof.diagnosis();
    List<String> reasons = new ArrayList<>(report.listNotes());
    if (report.isOpen()) {
      reasons.add(0, explainState(report));
    }
    return new Finding(
        report.getId(),
        deriveState(report),
        String.join("; ", reasons),
        diagnosis.harm(),
        diagnosis.severity(),
        proof.evidence(),
        diagnosis.summary(),
        diagnosis.resources(),
        proof.services(),
        List.of(),
        Math.max(1, report.getOccurrenceCount()),
        report.getFirstSeenAt(),
        findConfirmationTime(report),
        proof.assessment(),
        findDecision(report).map(OutcomeDecision::outcomeKey).orElse(proof.getOutcomeKey()).getId(),
        findDecision(report).orElse(null),
        report.isOpen()
            ? Reporting.listReporting(proof.assessment(), getAnswer(report))
            : List.of());
  }

  /** Adds the owners, and suppresses {@code finding} if suppressions cover all its keys. */
  Finding applyConfiguration(Finding finding, Collection<String> contestedKeys) {
    Finding owned = finding.withOwners(configuration.listOwners(finding.services()));
    return findSuppression(contestedKeys)
        .filter(suppression -> SUPPRESSIBLE_STATES.contains(finding.state()))
        .map(suppression -> owned.withState(FindingState.SUPPRESSED, suppression.reason()))
        .orElse(owned);
  }

  /** Returns the suppression of the first of {@code keys}, if each of them has one. */
  Optional<Suppression> findSuppression(Collection<String> keys) {
    List<Suppression> suppressions =
        keys.stream().flatMap(key -> configuration.findSuppression(key, today).stream()).toList();
    return suppressions.size() < keys.size() ? Optional.empty() : suppressions.stream().findFirst();
  }

  /**
   * An outcome with an untested repair takes the decision on the same outcome without one, unless
   * that was a bug and has been repaired or fixed since. Any outcome takes those that were made
   * when an earlier release described it.
   */
  private Optional<OutcomeDecision> findDecision(Report report) {
    OutcomeKey key = report.getProof().completeOutcomeKey();
    return findDecision(key)
        .or(
            () ->
                Optional.of(key)
                    .filter(OutcomeKey::hasUntestedRepair)
                    .flatMap(untested -> findDecision(untested.withoutUntestedRepair()))
                    .filter(
                        inherited ->
                            inherited.decision() != Decision.BUG
                                || !isClosed(inherited.outcomeKey(), report.getGroupId())))
        .or(() -> findUnassessedDecision(report));
  }

  /** A report without an assessment precedes all others of its group. */
  private Optional<OutcomeDecision> findUnassessedDecision(Report report) {
    return reports
        .findReport(report.getGroupId())
        .filter(first -> first.getProof().assessment() == null)
        .filter(first -> report.getProof().assessment() != null)
        .stream()
        .flatMap(first -> reports.listGroup(first.getId()).stream())
        .map(Report::getProof)
        .filter(earlier -> earlier.isUnassessedFormOf(report.getProof()))
        .flatMap(earlier -> findDecision(earlier.getOutcomeKey()).stream())
        .filter(decision -> decision.decision() == Decision.ACCEPTABLE)
        .findFirst();
  }

  List<String> listAcceptedOutcomeIds() {
    return Stream.concat(
            configuration.decisions().values().stream(), decisions.listDecisions().stream())
        .map(OutcomeDecision::outcomeKey)
        .filter(
            key ->
                findDecision(key)
                    .filter(found -> found.decision() == Decision.ACCEPTABLE)
                    .isPresent())
        .map(OutcomeKey::getId)
        .distinct()
        .toList();
  }

  private Optional<OutcomeDecision> findDecision(OutcomeKey key) {
    return configuration
        .findDecision(key)
        .or(() -> decisions.findDecision(key.getId()))
        .or(() -> decisions.findDecision(key.withoutTargets().getId()));
  }

  private boolean isClosed(OutcomeKey key, String groupId) {
    return reports.listGroup(groupId).stream()
        .anyMatch(
            variant -> !variant.isOpen() && variant.getProof().getOutcomeKey().isSameOutcome(key));
  }

  private Decision getAnswer(Report report) {
    return findDecision(report).map(OutcomeDecision::decision).orElse(Decision.UNDECIDED);
  }

  private @Nullable Instant findConfirmationTime(Report report) {
    if (isReportedUndecided(report)) {
      return report.getConfirmedAt();
    }
    return findDecision(report)
        .filter(found -> found.decision() == Decision.BUG)
        .map(
            found ->
                Optional.ofNullable(found.decidedAt())
                    .filter(report.getConfirmedAt()::isBefore)
                    .orElse(report.getConfirmedAt()))
        .orElse(null);
  }

  private boolean isReportedUndecided(Report report) {
    return configuration.reporting().deriveState(report.getProof().assessment(), Decision.UNDECIDED)
        == FindingState.CONFIRMED;
  }

  private String explainState(Report report) {
    OutcomeDecision decision = findDecision(report).orElse(null);
    if (decision != null) {
      return (decision.decidedAt() == null ? "the configuration says" : "its owner decided")
          + " that this outcome is "
          + (decision.decision() == Decision.BUG ? "a bug" : "acceptable")
          + (decision.reason().isEmpty() ? "" : ": " + decision.reason());
    }
    Assessment assessment = report.getProof().assessment();
    if (assessment == null || isReportedUndecided(report)) {
      return "a replay reproduced the harm";
    }
    if (report.isRetracted() && assessment.offset()) {
      return "the report was withdrawn: " + assessment.unwitnessedReason();
    }
    if (report.isRetracted() && assessment.proofs().isEmpty()) {
      return "the report was withdrawn: no proof holds with production's current readers and jobs, so only its owner knows whether this outcome is intended";
    }
    if (assessment.outcomeKey().hasUntestedRepair()) {
      return "a replay reproduced this outcome, and could not test a job that may repair it";
    }
    if (assessment.proofs().isEmpty()) {
      return "a replay reproduced this outcome, and only its owner knows whether it is intended";
    }
    return assessment.isWitnessed()
        ? "a replay reproduced this outcome, and `reporting: %s` does not report its proof"
            .formatted(Json.formatEnum(configuration.reporting()))
        : "a replay reproduced this outcome, but production's record does not prove it: "
            + assessment.unwitnessedReason();
  }
}
