package io.raceproof.faulttest.check;

import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.OwnerHistory;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.OutcomeDecision;
import io.raceproof.protocol.json.Json;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Checks each outcome's decision as a register with one sequential writer: a read returns no write
 * that another had replaced before the read started. Its finding's state must match.
 */
final class DecisionCheck {
  /** A run with more authorized writes must have an acknowledged one. */
  static final int MAX_WRITES_WITHOUT_ACKNOWLEDGMENT = 50;

  private final HistoryIndex index;
  private final OwnerHistory owner;
  private final Consumer<Violation> violations;
  private final Map<String, Long> firstReadMicrosByReason;
  private final Map<String, List<OwnerHistory.Write>> authorizedWritesByOutcome;

  DecisionCheck(HistoryIndex index, OwnerHistory owner, Consumer<Violation> violations) {
    this.index = index;
    this.owner = owner;
    this.violations = violations;
    firstReadMicrosByReason =
        owner.reads().stream()
            .collect(
                Collectors.toMap(
                    OwnerHistory.Read::reason, OwnerHistory.Read::endMicros, Math::min));
    authorizedWritesByOutcome =
        owner.writes().stream()
            .filter(OwnerHistory.Write::authorized)
            .collect(Collectors.groupingBy(OwnerHistory.Write::outcomeId));
  }

  /** Whether {@code finding} shows the decision {@code bug}, and the owner sent that decision. */
  static boolean wasDecidedAsBug(Finding finding, OwnerHistory owner) {
    OutcomeDecision shown = finding.decision();
    return shown != null
        && shown.decision() == Decision.BUG
        && owner.writes().stream()
            .anyMatch(
                write ->
                    write.authorized()
                        && write.decision() == Decision.BUG
                        && write.reason().equals(shown.reason())
                        && write.outcomeId().equals(finding.outcomeId()));
  }

  void checkDecisions() {
    for (OwnerHistory.Write write : owner.writes()) {
      if (!write.authorized()
          && (write.acknowledged() || firstReadMicrosByReason.containsKey(write.reason()))) {
        addViolation(
            Violation.Rule.DECISIONS_NEED_THE_ADMIN_TOKEN,
            write.outcomeId(),
            write.startMicros(),
            "accepted '" + write.reason() + "' with the reader's token");
      }
      if (!isResponseExplained(write)) {
        addViolation(
            Violation.Rule.DECISIONS_ARE_ACCEPTED,
            write.outcomeId(),
            write.startMicros(),
            "refused '" + write.reason() + "' as " + Json.formatEnum(write.response()));
      }
    }
    long authorizedCount = owner.writes().stream().filter(OwnerHistory.Write::authorized).count();
    if (authorizedCount > MAX_WRITES_WITHOUT_ACKNOWLEDGMENT
        && owner.writes().stream().noneMatch(OwnerHistory.Write::acknowledged)) {
      violations.accept(
          Violation.Rule.DECISIONS_ARE_ACCEPTED.createViolation(
              "none of " + authorizedCount + " decisions was acknowledged"));
    }
    for (OwnerHistory.Read read : owner.reads()) {
      if (read.source() != OwnerHistory.Read.Source.MISSING_FINDING) {
        checkValue(read);
        checkState(read);
      } else if (findEmptyStart(read).isEmpty()) {
        addViolation(
            Violation.Rule.ANOMALIES_FOLLOW_DECISIONS,
            read.outcomeId(),
            read.startMicros(),
            "had lost its finding");
      }
    }
  }

  private boolean isResponseExplained(OwnerHistory.Write write) {
    // Such a revision may come from the other history, and a merge changes revisions.
    if (write.conditional()
        && index.getHistory().findEmptyStart(write.startMicros(), write.endMicros()).isPresent()) {
      return true;
    }
    return switch (write.response()) {
      case ACKNOWLEDGED, UNACKNOWLEDGED -> true;
      case SUPERSEDED -> write.conditional() && hasPendingPredecessor(write);
      case INVALID -> false;
    };
  }

  /** Whether an earlier write to the outcome could still take effect when {@code write} started. */
  private boolean hasPendingPredecessor(OwnerHistory.Write write) {
    return authorizedWritesByOutcome.getOrDefault(write.outcomeId(), List.of()).stream()
        .filter(earlier -> earlier.startMicros() < write.startMicros())
        .reduce((earlier, later) -> later)
        .filter(previous -> getAppliedMicros(previous) > write.startMicros())
        .isPresent();
  }

  private Optional<History.Fault> findEmptyStart(OwnerHistory.Read read) {
    return index.getHistory().findEmptyStart(read.startMicros(), read.endMicros());
  }

  private void checkValue(OwnerHistory.Read read) {
    // Until the restore, controllers that started empty need to know only their own writes.
    long historyStartMicros =
        findEmptyStart(read).map(History.Fault::startMicros).orElse(Long.MIN_VALUE);
    List<OwnerHistory.Write> writes =
        authorizedWritesByOutcome.getOrDefault(read.outcomeId(), List.of());
    Optional<OwnerHistory.Write> latest =
        writes.stream()
            .filter(write -> write.startMicros() >= historyStartMicros)
            .filter(write -> getAppliedMicros(write) < read.startMicros())
            .reduce((earlier, later) -> later);
    boolean undecided = read.decision() == Decision.UNDECIDED;
    long latestStartMicros = latest.map(OwnerHistory.Write::startMicros).orElse(Long.MIN_VALUE);
    boolean explained =
        (undecided && latest.isEmpty())
            || writes.stream()
                .anyMatch(
                    write ->
                        write.decision() == read.decision()
                            && (undecided || write.reason().equals(read.reason()))
                            && write.startMicros() <= read.endMicros()
                            && (write.conditional() ? write.startMicros() : getAppliedMicros(write))
                                >= latestStartMicros);
    if (!explained) {
      addViolation(
          Violation.Rule.DECISIONS_PERSIST,
          read.outcomeId(),
          read.startMicros(),
          "was %s '%s' in the %s; the latest applied write is %s"
              .formatted(
                  Json.formatEnum(read.decision()),
                  read.reason(),
                  Json.formatEnum(read.source()),
                  latest.map(Object::toString).orElse("none")));
    }
  }

  private void checkState(OwnerHistory.Read read) {
    FindingState expected =
        switch (read.decision()) {
          case BUG -> FindingState.CONFIRMED;
          case ACCEPTABLE -> FindingState.BENIGN;
          case UNDECIDED -> FindingState.ANOMALY;
        };
    FindingState actual = read.state();
    if (actual != null && actual != expected) {
      addViolation(
          Violation.Rule.ANOMALIES_FOLLOW_DECISIONS,
          read.outcomeId(),
          read.startMicros(),
          "was " + Json.formatEnum(read.decision()) + " and " + Json.formatEnum(actual));
    }
  }

  /**
   * Returns when a response first showed that {@code write} was applied, or {@link Long#MAX_VALUE}.
   */
  private long getAppliedMicros(OwnerHistory.Write write) {
    return write.acknowledged()
        ? write.endMicros()
        : firstReadMicrosByReason.getOrDefault(write.reason(), Long.MAX_VALUE);
  }

  private void addViolation(Violation.Rule rule, String outcomeId, long micros, String predicate) {
    violations.accept(
        rule.createViolation(outcomeId + " at " + index.describeTime(micros) + " " + predicate));
  }
}
