package io.raceproof.faulttest.check;

import io.raceproof.faulttest.history.ConflictKeys;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.json.Json;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares the findings on each conflict with what became of its events. */
record ConflictCheck(HistoryIndex index, Consumer<Violation> violations) {
  private static final Set<FindingState> VERDICTS =
      Set.of(
          FindingState.CONFIRMED,
          FindingState.ANOMALY,
          FindingState.REFUTED,
          FindingState.BENIGN,
          FindingState.INCONCLUSIVE);
  private static final Pattern SEQUENCE_RANGE =
      Pattern.compile("emitter (\\p{XDigit}{16})[^;]*? sequence (\\d+)(?:-(\\d+))?");

  void checkConflicts() {
    Set<String> finalKeys =
        index.getHistory().finalFindings().stream()
            .flatMap(finding -> ConflictKeys.findKey(finding).stream())
            .collect(Collectors.toSet());
    for (History.Conflict conflict : index.getHistory().conflicts()) {
      if (conflict.interrupted()) {
        continue;
      }
      List<Finding> findings =
          index.listObservations(conflict).stream().map(History.Observation::finding).toList();
      List<HistoryIndex.SentAccess> lateAccesses = index.listAwaitedLateAccesses(conflict);
      if (conflict.kind() != History.Conflict.Kind.RACY
          && (!lateAccesses.isEmpty()
              || index.lacksAwaitedAccess(conflict)
              || index.hasIncompleteWindow(conflict))) {
        findings.stream()
            .filter(finding -> VERDICTS.contains(finding.state()))
            .findFirst()
            .ifPresent(
                finding ->
                    addViolation(
                        Violation.Rule.MISSING_EVENTS_BLOCK_VERDICTS,
                        conflict,
                        "has a missing or late batch in its windows, but "
                            + describeFinding(finding)));
      }
      if (index.isTimely(conflict) && !index.wasSentWhole(conflict)) {
        addViolation(
            Violation.Rule.LOSSES_ARE_DECLARED,
            conflict,
            "has only " + index.listAccesses(conflict).size() + " recorded accesses, and no gap");
      }
      boolean lostUpdate =
          conflict.kind() == History.Conflict.Kind.PROBE
              || conflict.kind() == History.Conflict.Kind.HARMFUL;
      if (!lostUpdate
          || !index.wasSentWhole(conflict)
          || !index.listAccesses(conflict).stream()
              .allMatch(access -> access.batch().isAcknowledged())) {
        continue;
      }
      if (findings.isEmpty() || !finalKeys.contains(conflict.key())) {
        addViolation(
            Violation.Rule.ACKNOWLEDGED_EVENTS_ARE_ANALYZED,
            conflict,
            "was acknowledged"
                + (index.isTimely(conflict) ? " in time" : "")
                + ", but "
                + (findings.isEmpty() ? "has no finding" : "its finding disappeared"));
      } else if (index.isTimely(conflict)) {
        checkVerdict(conflict, findings);
      } else if (!lateAccesses.isEmpty()
          && findings.stream().noneMatch(finding -> namesDelayedBatch(finding, conflict))) {
        addViolation(
            Violation.Rule.LATE_BATCHES_ARE_NAMED,
            conflict,
            "has a late "
                + HistoryIndex.describeBatch(lateAccesses.get(0).batch())
                + ", but "
                + describeFinding(findings.get(findings.size() - 1)));
      }
    }
  }

  private void checkVerdict(History.Conflict conflict, List<Finding> findings) {
    Set<FindingState> expected =
        conflict.kind() == History.Conflict.Kind.PROBE
            ? VERDICTS
            : Set.of(HistoryIndex.getReproducedState(conflict));
    if (findings.stream().noneMatch(finding -> expected.contains(finding.state()))) {
      addViolation(
          Violation.Rule.TIMELY_CONFLICTS_ARE_DECIDED,
          conflict,
          "had all batches acknowledged in time, but "
              + describeFinding(findings.get(findings.size() - 1)));
    }
    index
        .findReportTime(conflict)
        .filter(time -> time.compareTo(conflict.deadline()) > 0)
        .ifPresent(
            time ->
                addViolation(
                    Violation.Rule.RACES_ARE_REPORTED_IN_TIME,
                    conflict,
                    "was reported after "
                        + time.toSeconds()
                        + " s; the limit is "
                        + conflict.deadline().toSeconds()
                        + " s"));
  }

  /**
   * Whether the reason names an emitter and a range with a batch that was unacknowledged at the
   * time.
   */
  private boolean namesDelayedBatch(Finding finding, History.Conflict conflict) {
    return finding.state() == FindingState.INCOMPLETE
        && SEQUENCE_RANGE
            .matcher(finding.reason())
            .results()
            .flatMap(this::streamNamedBatches)
            .anyMatch(
                batch ->
                    batch.acknowledgedMicros()
                        > Math.max(conflict.endMicros(), batch.getEarliestMicros())
                            + 10 * Micros.SECOND);
  }

  private Stream<History.SentBatch> streamNamedBatches(MatchResult range) {
    long firstSequence = Long.parseLong(range.group(2));
    long lastSequence = range.group(3) == null ? Long.MAX_VALUE : Long.parseLong(range.group(3));
    return index.listBatches(Long.parseUnsignedLong(range.group(1), 16)).stream()
        .filter(
            batch ->
                batch.header().id().sequence() >= firstSequence
                    && batch.header().id().sequence() <= lastSequence);
  }

  private static String describeFinding(Finding finding) {
    return finding.id() + " is " + Json.formatEnum(finding.state()) + ": " + finding.reason();
  }

  private void addViolation(Violation.Rule rule, History.Conflict conflict, String predicate) {
    violations.accept(
        rule.createViolation(
            conflict.key()
                + " at "
                + index.describeTime(conflict.startMicros())
                + " "
                + predicate));
  }
}
