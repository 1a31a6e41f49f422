package io.raceproof.controller.leader;

import static io.raceproof.controller.leader.LaterCallService.DELIVERY_DELAY;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.EpochMicros;
import io.raceproof.controller.state.Job;
import io.raceproof.controller.state.Recheck;
import io.raceproof.controller.state.Report;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.witness.ConsultedReaders;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Ends each report's next {@link Recheck}. A second replay can only differ if production has a new
 * reader of its keys or may have offset an effect, so the other candidates are dropped without one.
 */
final class RecheckScheduler {
  /** How long a new leader keeps candidates for a collector that has not reported its sites. */
  private static final Duration MAX_SITE_WAIT = Duration.ofHours(1);

  private record DueRecheck(String reportId, boolean required, ConsultedReaders readers) {}

  private final StateAccess access;
  private final CoverageTracker coverage;
  private final RetryService retries;
  private final Supplier<Configuration> configuration;

  /** A new leader learns the reader sites from the collectors again. */
  private final Instant sitesKnownAt;

  RecheckScheduler(
      StateAccess access,
      CoverageTracker coverage,
      RetryService retries,
      Supplier<Configuration> configuration) {
    this.access = access;
    this.coverage = coverage;
    this.retries = retries;
    this.configuration = configuration;
    sitesKnownAt = access.getTime().plus(DELIVERY_DELAY);
  }

  void updateRechecks() throws IOException {
    Instant now = access.getTime();
    if (now.isBefore(sitesKnownAt)) {
      return;
    }
    Instant cutoff =
        access
            .callLocked(state -> coverage.getClusterTime())
            .minus(configuration.get().declarations().maxStaleness())
            .minus(DELIVERY_DELAY);
    List<String> queuedIds = new ArrayList<>();
    List<String> droppedIds = new ArrayList<>();
    List<DueRecheck> due = new ArrayList<>();
    access.runLocked(
        state -> {
          for (Report report : state.getReports().listReports()) {
            Recheck recheck = report.findRecheck().orElse(null);
            if (recheck == null) {
              continue;
            }
            if (recheck.queued()) {
              if (!hasJob(state, recheck.job())) {
                droppedIds.add(report.getId());
              }
            } else if (EpochMicros.toInstant(recheck.job().witness().endMicros()).isBefore(cutoff)
                && !(report.isDuplicateEffect()
                    && state.getLaterCalls().awaitsSearch(recheck.job().witness()))
                && !awaitsHolders(state, report, recheck, cutoff)) {
              due.add(
                  new DueRecheck(
                      report.getId(),
                      report.isRetracted() || report.isDisputed() || report.isDuplicateEffect(),
                      recheck.readers()));
            }
          }
        });
    for (DueRecheck recheck : due) {
      if (recheck.required || retries.hasUnconsultedSite(recheck.readers)) {
        queuedIds.add(recheck.reportId);
      } else if (now.isAfter(sitesKnownAt.plus(MAX_SITE_WAIT)) || knowsAllSites(now)) {
        droppedIds.add(recheck.reportId);
      }
    }
    if (!queuedIds.isEmpty() || !droppedIds.isEmpty()) {
      access.commitCommand(new StateCommand.UpdateRechecks(queuedIds, droppedIds, now));
    }
  }

  /** Only absent collectors may know the job that repairs the race. A refund needs no reader. */
  private static boolean awaitsHolders(
      ControllerState state, Report report, Recheck recheck, Instant cutoff) {
    return !report.isDuplicateEffect()
        && EpochMicros.toInstant(recheck.job().witness().endMicros())
            .plus(MAX_SITE_WAIT)
            .isAfter(cutoff)
        && state.getMembership().mayLackExamples();
  }

  private boolean knowsAllSites(Instant now) throws IOException {
    List<String> collectorIds =
        access.callLocked(
            state ->
                state.getMembership().listNodes().stream()
                    .filter(node -> node.roles().contains(Role.COLLECTOR))
                    .map(Member::id)
                    .toList());
    return retries.countUnreported(collectorIds, now.minus(DELIVERY_DELAY)) == 0;
  }

  private static boolean hasJob(ControllerState state, Job first) {
    return state.getJobs().listGroupJobs(first.groupId()).stream()
        .anyMatch(job -> job.witness().equals(first.witness()));
  }
}
