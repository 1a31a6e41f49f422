package io.raceproof.faulttest.check;

import io.raceproof.faulttest.history.ConflictKeys;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.OwnerHistory;
import io.raceproof.protocol.json.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The result of one test.
 *
 * @param acknowledged the events that collectors acknowledged
 * @param timelyConflicts the conflicts that had to be decided
 * @param incompleteConflicts the conflicts that had to stay undecided
 * @param reports the races with a report, including those in checkouts
 * @param deepRaces the lost updates in checkouts
 * @param decisionReads one for each outcome in each response
 */
public record Summary(
    int faults,
    Map<String, Long> faultCounts,
    long acknowledged,
    long conflicts,
    long timelyConflicts,
    long incompleteConflicts,
    long reports,
    long reruns,
    long copyChecks,
    double maxReportSeconds,
    double maxRequestSeconds,
    long deepRaces,
    long timelyDeepRaces,
    long deepReports,
    double maxDeepReportSeconds,
    long anomalies,
    long decisionWrites,
    long acknowledgedDecisions,
    long decisionReads,
    long posts,
    List<Violation> violations) {
  private static final int PRINTED_VIOLATIONS_PER_RULE = 5;

  public static Summary summarizeHistory(History history, List<Violation> violations) {
    HistoryIndex index = new HistoryIndex(history);
    List<History.Conflict> conflicts = history.conflicts();
    Map<Boolean, List<History.Conflict>> byViewKey =
        conflicts.stream()
            .collect(Collectors.partitioningBy(conflict -> ConflictKeys.isViewKey(conflict.key())));
    List<Duration> reportTimes =
        listReportTimes(index, Objects.requireNonNull(byViewKey.get(false)));
    List<History.Conflict> deepRaces =
        conflicts.stream()
            .filter(
                conflict ->
                    conflict.depth() > 0 && conflict.kind() == History.Conflict.Kind.HARMFUL)
            .toList();
    List<Duration> deepReportTimes = listReportTimes(index, deepRaces);
    OwnerHistory owner =
        Objects.requireNonNullElse(
            history.owner(), new OwnerHistory(List.of(), List.of(), List.of()));
    return new Summary(
        history.faults().size(),
        history.faults().stream()
            .collect(
                Collectors.groupingBy(History.Fault::kind, TreeMap::new, Collectors.counting())),
        history.batches().stream()
            .filter(History.SentBatch::isAcknowledged)
            .mapToLong(History.SentBatch::countEvents)
            .sum(),
        conflicts.size(),
        conflicts.stream().filter(index::isTimely).count(),
        conflicts.stream()
            .filter(conflict -> index.isIncomplete(conflict) || index.hasIncompleteWindow(conflict))
            .count(),
        reportTimes.size(),
        history.reruns().size(),
        history.copyCounts().size(),
        findMaxSeconds(reportTimes),
        history.requests().stream()
                .mapToLong(request -> (request.endMicros() - request.startMicros()) / 1000)
                .max()
                .orElse(0)
            / 1e3,
        deepRaces.size(),
        deepRaces.stream().filter(index::isTimely).count(),
        deepReportTimes.size(),
        findMaxSeconds(deepReportTimes),
        listReportTimes(index, Objects.requireNonNull(byViewKey.get(true))).size(),
        owner.writes().size(),
        owner.writes().stream().filter(OwnerHistory.Write::acknowledged).count(),
        owner.reads().size(),
        owner.posts().size(),
        violations);
  }

  private static List<Duration> listReportTimes(
      HistoryIndex index, List<History.Conflict> conflicts) {
    return conflicts.stream().flatMap(conflict -> index.findReportTime(conflict).stream()).toList();
  }

  private static double findMaxSeconds(List<Duration> times) {
    return times.stream().mapToLong(Duration::toMillis).max().orElse(0) / 1e3;
  }

  public String formatText() {
    List<String> lines =
        new ArrayList<>(
            List.of(
                "faults: " + faults + " " + faultCounts,
                "acknowledged events: "
                    + acknowledged
                    + ", with the copies of "
                    + copyChecks
                    + " batches counted",
                "conflicts: "
                    + conflicts
                    + ", of which "
                    + timelyConflicts
                    + " timely and "
                    + incompleteConflicts
                    + " incomplete",
                "reports: "
                    + reports
                    + ", the slowest after "
                    + maxReportSeconds
                    + " s, "
                    + reruns
                    + " rerun",
                "races in checkouts: %d, of which %d timely and %d reported, the slowest after %s s"
                    .formatted(deepRaces, timelyDeepRaces, deepReports, maxDeepReportSeconds),
                "anomalies: %d, with %d of %d decisions acknowledged and %d reads; webhook posts: %d"
                    .formatted(
                        anomalies, acknowledgedDecisions, decisionWrites, decisionReads, posts),
                "slowest request: " + maxRequestSeconds + " s",
                "violations: " + violations.size()));
    violations.stream()
        .collect(Collectors.groupingBy(Violation::rule, TreeMap::new, Collectors.toList()))
        .forEach(
            (rule, group) -> {
              lines.add("  " + Json.formatEnum(rule) + ": " + group.size());
              group.stream()
                  .limit(PRINTED_VIOLATIONS_PER_RULE)
                  .forEach(violation -> lines.add("    " + violation.message()));
            });
    return String.join("\n", lines);
  }
}
