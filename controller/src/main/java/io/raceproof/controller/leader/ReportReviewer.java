package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Report;
import io.raceproof.controller.state.SignatureHistory;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.DeployedBuild;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Witness;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Revisits reports when the catalog gets a new build, a pinned build ends or returns, or late
 * events reach their windows.
 */
final class ReportReviewer {
  private static final int MAX_QUEUED_RERUNS = 256;

  private final StateAccess access;
  private final NodeService nodes;
  private final CoverageTracker coverage;

  /** By report id, the settings of this leader's last rerun. Guarded by the state's lock. */
  private final Map<String, Long> rerunSettings = new HashMap<>();

  ReportReviewer(StateAccess access, NodeService nodes, CoverageTracker coverage) {
    this.access = access;
    this.nodes = nodes;
    this.coverage = coverage;
  }

  void enqueueReruns() throws IOException {
    Map<String, Long> builds = nodes.getAgreedFingerprints();
    Optional<Long> settings = nodes.findAgreedSettings();
    List<String> reportIds =
        access.callLocked(
            state -> {
              int queuedCount = state.getJobs().getTotals().rerunCount();
              Set<DeployedBuild> deployed = Set.copyOf(state.getRoster().listDeployedBuilds());
              return state.getReports().listReports().stream()
                  .filter(
                      report ->
                          hasNewBuild(report, builds)
                              || report.getPins().isOutdated(deployed)
                              || settings.filter(report::hasOutdatedSettings).isPresent()
                              || settings
                                  .filter(current -> needsKeptCandidate(state, report, current))
                                  .isPresent())
                  .filter(report -> report.canRerun(state.getJobs()))
                  .map(Report::getId)
                  .filter(id -> state.getJobs().listGroupJobs(id).isEmpty())
                  .limit(Math.max(0, MAX_QUEUED_RERUNS - queuedCount))
                  .toList();
            });
    if (!reportIds.isEmpty()) {
      access.commitCommand(new StateCommand.EnqueueReruns(reportIds, access.getTime()));
      access.runLocked(
          state -> {
            rerunSettings.keySet().removeIf(id -> state.getReports().findReport(id).isEmpty());
            settings.ifPresent(current -> reportIds.forEach(id -> rerunSettings.put(id, current)));
          });
    }
  }

  /**
   * A declaration raises a revisable report through its kept candidate. A rerun restores one that
   * was evicted, or that format 2 removed.
   */
  private boolean needsKeptCandidate(ControllerState state, Report report, long settings) {
    SignatureHistory history =
        state.getSignatures().getHistory(report.getProof().witness().signature());
    return state.hasFormat(3)
        && report.isOpen()
        && report.isRevisable()
        && !report.isRetracted()
        && !Objects.equals(rerunSettings.get(report.getId()), settings)
        && history.listKeptCandidates().isEmpty()
        && history.findReport(state.getReports()).orElse(report).equals(report);
  }

  void markLateEvidence() throws IOException {
    List<StateCommand> commands = new ArrayList<>();
    access.runLocked(
        state -> {
          List<WindowDefect> lateBatches =
              coverage.listDefects(state).stream()
                  .filter(defect -> defect.evidence().cause() == MissingEvidence.Cause.LATE_BATCH)
                  .toList();
          for (Report report :
              lateBatches.isEmpty() ? List.<Report>of() : state.getReports().listReports()) {
            Witness witness = report.getProof().witness();
            lateBatches.stream()
                .filter(
                    defect ->
                        !report.hasLateEvidence()
                            && defect.overlapsRange(witness.startMicros(), witness.endMicros())
                            && defect.affectsResource(
                                witness.signature().patternId(), witness.keyHash()))
                .findFirst()
                .ifPresent(
                    defect ->
                        commands.add(
                            new StateCommand.MarkLateEvidence(
                                report.getId(),
                                MissingEvidenceText.describeEvidence(
                                    state.getRoster(), defect.evidence()))));
          }
        });
    for (StateCommand command : commands) {
      access.commitCommand(command);
    }
  }

  private static boolean hasNewBuild(Report report, Map<String, Long> builds) {
    return Stream.concat(
            report.getProof().services().stream(), report.getBuildFingerprints().keySet().stream())
        .anyMatch(
            service ->
                builds.containsKey(service)
                    && !Objects.equals(
                        builds.get(service), report.getBuildFingerprints().get(service)));
  }
}
