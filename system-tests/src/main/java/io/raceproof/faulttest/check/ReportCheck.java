package io.raceproof.faulttest.check;

import io.raceproof.faulttest.history.ConflictKeys;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.history.OwnerHistory;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Checks that each report is true, stays, reruns and is posted. A report on a view counter exists
 * only through a decision, and {@link DecisionCheck} checks when it may end.
 */
final class ReportCheck {
  private static final int REPRODUCED_EXIT_STATUS = 1;

  private final History history;
  private final Consumer<Violation> violations;
  private final Set<String> racyKeys;
  private final List<Finding> finalReports;

  ReportCheck(History history, Consumer<Violation> violations) {
    this.history = history;
    this.violations = violations;
    racyKeys =
        history.conflicts().stream()
            .filter(
                conflict ->
                    conflict.kind() == History.Conflict.Kind.HARMFUL
                        || conflict.kind() == History.Conflict.Kind.RACY)
            .map(History.Conflict::key)
            .collect(Collectors.toSet());
    finalReports =
        history.finalFindings().stream()
            .filter(finding -> finding.state() == FindingState.CONFIRMED)
            .toList();
  }

  void checkReports() {
    checkObservations();
    history.reruns().stream()
        .filter(
            rerun ->
                rerun.exitStatus() != REPRODUCED_EXIT_STATUS
                    || rerun.scheduleLength() == 0
                    || rerun.mismatchCount() > 0)
        .forEach(rerun -> addViolation(Violation.Rule.REPORTS_RERUN, rerun.toString()));
    OwnerHistory owner = history.owner();
    if (owner != null) {
      checkPosts(owner.posts());
    }
  }

  private void checkObservations() {
    Set<String> finalIds = finalReports.stream().map(Finding::id).collect(Collectors.toSet());
    for (History.Observation withdrawn : history.withdrawnReports()) {
      if (!ConflictKeys.isOnViewKeys(withdrawn.finding())
          && history.findEmptyStart(withdrawn.micros(), withdrawn.micros()).isEmpty()) {
        addViolation(
            Violation.Rule.REPORTS_PERSIST,
            withdrawn.finding().id()
                + " was no longer confirmed at "
                + Micros.formatTime(withdrawn.micros()));
      }
    }
    for (History.Observation observation : history.observations()) {
      Finding finding = observation.finding();
      if (finding.state() != FindingState.CONFIRMED) {
        continue;
      }
      if (!isTrueReport(finding)) {
        addViolation(
            Violation.Rule.ONLY_PROVEN_RACES_ARE_REPORTED,
            finding.id() + " reports " + finding.resources() + ": " + finding.summary());
      }
      if (!finalIds.contains(finding.id()) && !ConflictKeys.isOnViewKeys(finding)) {
        addViolation(
            Violation.Rule.REPORTS_PERSIST,
            finding.id()
                + " was confirmed at "
                + Micros.formatTime(observation.micros())
                + ", and is not at the end");
      }
    }
  }

  private void checkPosts(List<OwnerHistory.Post> posts) {
    for (OwnerHistory.Post post : posts) {
      if (!isTrueReport(post.finding())) {
        addViolation(
            Violation.Rule.ONLY_REPORTS_ARE_POSTED,
            post.finding().id() + " on " + post.finding().resources() + " was posted");
      }
    }
    Map<String, List<OwnerHistory.Post>> postsByFinding =
        posts.stream().collect(Collectors.groupingBy(post -> post.finding().id()));
    for (Finding report : finalReports) {
      List<OwnerHistory.Post> ownPosts = postsByFinding.getOrDefault(report.id(), List.of());
      if (ownPosts.isEmpty()) {
        addViolation(Violation.Rule.REPORTS_ARE_POSTED, report.id() + " was never posted");
      } else if (hasSecondDelivery(ownPosts) && !ConflictKeys.isOnViewKeys(report)) {
        addViolation(
            Violation.Rule.ONLY_REPORTS_ARE_POSTED,
            report.id()
                + " was posted as the different deliveries "
                + ownPosts.stream().map(OwnerHistory.Post::deliveryId).distinct().toList());
      }
    }
  }

  /** Controllers that started empty may prove a race again, and post that as one new delivery. */
  private boolean hasSecondDelivery(List<OwnerHistory.Post> posts) {
    Set<String> deliveryIds = new HashSet<>();
    int permittedCount = 1;
    for (OwnerHistory.Post post : posts) {
      if (deliveryIds.add(post.deliveryId())
          && history.findEmptyStart(post.micros(), post.micros()).isPresent()
          && history.findEmptyStart(Long.MIN_VALUE, posts.get(0).micros()).isEmpty()) {
        permittedCount = 2;
      }
    }
    return deliveryIds.size() > permittedCount;
  }

  private boolean isTrueReport(Finding finding) {
    OwnerHistory owner = history.owner();
    return finding.state() == FindingState.CONFIRMED
        && !finding.resources().isEmpty()
        && racyKeys.containsAll(finding.resources())
        && (finding.resources().stream().noneMatch(ConflictKeys::isViewKey)
            || (owner != null && DecisionCheck.wasDecidedAsBug(finding, owner)));
  }

  private void addViolation(Violation.Rule rule, String message) {
    violations.accept(rule.createViolation(message));
  }
}
