package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Report;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects the reports whose undecided rerun is worth repeating. A build is rerun before production
 * has run it, and its first traces may then show a row that its fix locks. The delay doubles with
 * each repetition on one build. Confined to the maintenance thread.
 */
final class UndecidedReruns {
  private static final Duration FIRST_DELAY = Duration.ofSeconds(10);
  private static final int MAX_DOUBLING_COUNT = 10;

  /**
   * @param siteCount the number of known reader sites when the rerun was queued
   * @param builds the fingerprints of the builds on which the earlier reruns ran
   */
  private record Attempt(
      int siteCount, Map<String, Long> builds, int repetitionCount, Instant nextAt) {}

  private Map<String, Attempt> attemptsByReport = new HashMap<>();

  List<String> selectDue(ControllerState state, int siteCount, Instant now, int maxQueuedCount) {
    Map<String, Attempt> previousAttempts = attemptsByReport;
    attemptsByReport = new HashMap<>();
    List<Report> due = new ArrayList<>();
    int queuedCount = 0;
    for (Report report : state.getReports().listReports()) {
      boolean queued = !state.getJobs().listGroupJobs(report.getId()).isEmpty();
      if (!queued && !report.hasUndecidedRerun()) {
        continue;
      }
      Attempt last =
          previousAttempts.getOrDefault(
              report.getId(), new Attempt(queued ? siteCount : 0, Map.of(), 0, now));
      attemptsByReport.put(report.getId(), last);
      if (queued) {
        queuedCount++;
      } else if (last.siteCount != siteCount
          && report.canRerun(state.getJobs())
          && (!now.isBefore(last.nextAt) || !last.builds.equals(report.getBuildFingerprints()))) {
        due.add(report);
      }
    }
    List<Report> selected = due.stream().limit(Math.max(0, maxQueuedCount - queuedCount)).toList();
    selected.forEach(report -> addAttempt(report, siteCount, now));
    return selected.stream().map(Report::getId).toList();
  }

  private void addAttempt(Report report, int siteCount, Instant now) {
    Map<String, Long> builds = Map.copyOf(report.getBuildFingerprints());
    Attempt last = attemptsByReport.get(report.getId());
    int count = last != null && last.builds.equals(builds) ? last.repetitionCount : 0;
    attemptsByReport.put(
        report.getId(),
        new Attempt(
            siteCount,
            builds,
            count + 1,
            now.plus(FIRST_DELAY.multipliedBy(1L << Math.min(count, MAX_DOUBLING_COUNT)))));
  }
}
