package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Report;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The reports that share a root cause, oldest first. Use it under the state's lock. */
record ReportGroup(List<Report> reports) {
  private static final Comparator<Report> MOST_IMPORTANT_FIRST =
      Comparator.comparing((Report report) -> report.getState() != FindingState.CONFIRMED)
          .thenComparing(report -> report.getState() != FindingState.INCONCLUSIVE)
          .thenComparing(report -> report.getState() != FindingState.BENIGN)
          .thenComparing(Report::getSeverity, Comparator.reverseOrder())
          .thenComparing(Report::isProofLost)
          .thenComparing(report -> report.getProof().evidence() != Evidence.OBSERVED);

  static ReportGroup of(ControllerState state, Report report) {
    return new ReportGroup(state.getReports().listGroup(report.getGroupId()));
  }

  /** Returns the report that stands for the group. */
  Report getPrimary() {
    return Collections.min(reports, MOST_IMPORTANT_FIRST);
  }

  /** Returns the id under which the report at {@code index} is shown and exported by itself. */
  String getVariantId(int index) {
    return reports.get(0).getId() + "-" + (index + 1);
  }

  Finding toFinding() {
    return getPrimary()
        .toFinding()
        .withId(reports.get(0).getId())
        .withTotalsOf(reports.stream().map(Report::toFinding).toList());
  }

  List<String> listContestedKeys() {
    return reports.stream()
        .filter(report -> report.getState() == getPrimary().getState())
        .flatMap(report -> report.listContestedKeys().stream())
        .toList();
  }

  /** Another variant is announced only if it is more severe. */
  boolean isAnnounced() {
    return reports.stream()
        .anyMatch(
            report ->
                report.isAnnounced()
                    && report.getState() == FindingState.CONFIRMED
                    && report.getSeverity() == getPrimary().getSeverity());
  }
}
