package io.raceproof.faulttest.check;

import io.raceproof.faulttest.history.History;
import io.raceproof.protocol.json.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The result of one test.
 *
 * @param acknowledged the events that collectors acknowledged
 * @param timelyConflicts the conflicts that had to be decided
 * @param incompleteConflicts the conflicts that had to stay undecided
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
    List<Violation> violations) {
  private static final int PRINTED_VIOLATIONS_PER_RULE = 5;

  public static Summary summarizeHistory(History history, List<Violation> violations) {
    HistoryIndex index = new HistoryIndex(history);
    List<History.Conflict> conflicts = history.conflicts();
    List<Duration> reportTimes =
        conflicts.stream().flatMap(conflict -> index.findReportTime(conflict).stream()).toList();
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
        reportTimes.stream().mapToLong(Duration::toMillis).max().orElse(0) / 1e3,
        history.requests().stream()
                .mapToLong(request -> (request.endMicros() - request.startMicros()) / 1000)
                .max()
                .orElse(0)
            / 1e3,
        violations);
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
