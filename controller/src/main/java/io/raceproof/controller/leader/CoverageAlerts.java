package io.raceproof.controller.leader;

import io.raceproof.protocol.cluster.NodeReport;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.protocol.status.NameLists;
import io.raceproof.protocol.status.ServiceCoverage;
import io.raceproof.protocol.status.ServiceCoverage.Cause;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Collectors;

/** Alerts for an invalid configuration, failing disks, and each cause of unwatched services. */
final class CoverageAlerts {
  private static final int MAX_NAME_COUNT = 5;

  private CoverageAlerts() {}

  static List<String> listAlerts(List<NodeReport> reports, List<ServiceCoverage> services) {
    List<String> alerts = new ArrayList<>();
    List<String> nodeIds =
        reports.stream()
            .filter(NodeReport::configurationInvalid)
            .map(report -> report.member().id())
            .toList();
    if (!nodeIds.isEmpty()) {
      alerts.add(
          "The configuration is invalid on %s, so the previous one still applies; `raceproof doctor --config FILE` names the error."
              .formatted(joinNames(nodeIds)));
    }
    reports.stream()
        .filter(NodeReport::diskFailing)
        .map(
            report ->
                "The disk of %s fails or hangs; repair it before you stop another node."
                    .formatted(report.member().id()))
        .forEach(alerts::add);
    reports.stream()
        .filter(report -> report.sandbox() != null && report.sandbox().slotCount() == 0)
        .map(
            report ->
                "Node %s cannot start a sandbox, and takes no replays; see its log, or run `raceproof doctor` there."
                    .formatted(report.member().id()))
        .forEach(alerts::add);
    // Silence and sampling have the emitters' and the nodes' alerts.
    for (Cause cause : EnumSet.complementOf(EnumSet.of(Cause.SILENT, Cause.SAMPLING))) {
      List<String> names =
          services.stream()
              .flatMap(
                  service ->
                      service.problems().stream()
                          .filter(problem -> problem.cause() == cause)
                          .map(problem -> service.service() + problem.formatSubjects()))
              .toList();
      if (!names.isEmpty()) {
        alerts.add(
            "%s (%s); %s.".formatted(cause.getDescription(), joinNames(names), cause.getRemedy()));
      }
    }
    return alerts;
  }

  static List<String> listIdentityAlerts(
      StoreIdentityTracker identities, List<EmitterStatus> emitters) {
    List<String> alerts = new ArrayList<>();
    List<String> mismatchedServices = identities.listMismatchedServices(emitters);
    if (!mismatchedServices.isEmpty()) {
      alerts.add(
          "Some instances identify a store by its address (%s) and others by its server, so races between them are missed; deploy the current agent, and give all Redis users +info."
              .formatted(joinNames(mismatchedServices)));
    }
    List<String> splitServices = identities.listSplitServices(emitters);
    if (!splitServices.isEmpty()) {
      alerts.add(
          "Some instances name different MariaDB servers for one table (%s), so races between them are missed; deploy the current agent to all of them. Separate servers end this alert with log_bin and their own server_id."
              .formatted(joinNames(splitServices)));
    }
    List<List<String>> keyGroups = identities.groupServicesByRedactionKey(emitters);
    if (keyGroups.size() > 1) {
      alerts.add(
          "Instances use %d redaction keys (%s), so races between them are missed or incomplete; restart them with one redaction.key."
              .formatted(
                  keyGroups.size(),
                  keyGroups.stream()
                      .limit(MAX_NAME_COUNT)
                      .map(CoverageAlerts::joinNames)
                      .collect(Collectors.joining("; "))));
    }
    return alerts;
  }

  static String joinNames(List<String> names) {
    return NameLists.joinNames(names, MAX_NAME_COUNT);
  }
}
