package io.raceproof.oracle.ranking;

import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.Phrases;
import io.raceproof.oracle.comparison.cause.DoubleWins;
import io.raceproof.oracle.comparison.cause.Violation;
import io.raceproof.oracle.comparison.probe.Contrast;
import io.raceproof.oracle.comparison.probe.Decisions;
import io.raceproof.oracle.comparison.probe.Probes;
import io.raceproof.oracle.comparison.probe.UntestedRepairs;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.finding.Severity;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Scores an anomaly by signs that it is unintended.
 *
 * @param withExperiments whether it may run probes, which only a trial's best anomaly is worth
 */
public record Ranker(Comparison comparison, Violation violation, boolean withExperiments) {
  /** The score of a race for which a proof holds, which exceeds that of any anomaly. */
  public static final int PROVEN_SCORE = 200;

  private static final int LIKELY_SCORE = 70;

  /**
   * An anomaly's position among the others.
   *
   * @param consequence the sentence about the strongest sign
   * @param untestedRepair whether a job may repair the difference, and could not be tested
   */
  public record Rank(int score, Severity severity, String consequence, boolean untestedRepair) {
    public Rank(int score, Severity severity, String consequence) {
      this(score, severity, consequence, false);
    }

    private Rank withUntestedJob(Site job) {
      return new Rank(
          Math.min(score, LIKELY_SCORE - 1),
          severity,
          consequence
              + " "
              + Phrases.describeSite(job)
              + " may repair it, but no recorded run of it does.",
          true);
    }

    public boolean isLikely() {
      return score >= LIKELY_SCORE;
    }
  }

  public Rank rankAnomaly() {
    Rank rank = scoreSigns();
    // No repair takes back an effect, or what a client was told.
    return withExperiments
            && violation.cells().stream().allMatch(Cell::isState)
            && !new DoubleWins(comparison).isAnswered()
        ? Probes.selectKeys(violation.cells()).stream()
            .flatMap(cell -> new UntestedRepairs(comparison).findRepairer(cell).stream())
            .findFirst()
            .map(rank::withUntestedJob)
            .orElse(rank)
        : rank;
  }

  private Rank scoreSigns() {
    List<Cell> cells = violation.cells();
    boolean effect = cells.stream().anyMatch(cell -> cell.kind() == Cell.Kind.EFFECT);
    boolean doubleWin = new DoubleWins(comparison).isAnswered();
    boolean unaware = !comparison.hasReaction();
    Optional<Contrast> decision =
        withExperiments && unaware && !effect
            ? new Decisions(comparison).findChangedDecision(cells)
            : Optional.empty();
    Optional<Contrast> reader =
        withExperiments && unaware && !effect && decision.isEmpty()
            ? findReader()
            : Optional.empty();
    int score =
        (unaware ? 30 : 0)
            + (effect || decision.isPresent() ? 40 : reader.isPresent() ? 15 : 0)
            + (doubleWin ? 30 : 0)
            + (cells.stream().anyMatch(comparison.getInputs()::belongsToEntity) ? 10 : 0)
            + (violation.kind() == Violation.Kind.STALE_INPUT
                    || violation.kind() == Violation.Kind.INTERLEAVED_STEPS
                    || violation.kind() == Violation.Kind.DOUBLE_WIN
                ? 0
                : 15)
            + (cells.stream().anyMatch(comparison.getContext()::isBusiness) ? 30 : 0);
    return Optional.of("A declared effect happens as in no serial order.")
        .filter(unused -> effect)
        .or(() -> decision.map(Decisions::describeDecision))
        .or(
            () ->
                Optional.of("Every request is accepted, where a serial order refuses one.")
                    .filter(unused -> doubleWin))
        .map(consequence -> new Rank(score, Severity.HIGH, consequence))
        .orElseGet(
            () ->
                new Rank(
                    score,
                    Severity.LOW,
                    reader
                        .map(
                            found ->
                                Phrases.describeSite(found.reader()) + " returns the difference.")
                        .orElse(
                            "No known code decides an effect or an acceptance by the difference.")));
  }

  private Optional<Contrast> findReader() {
    if (violation.cells().isEmpty()) {
      return Optional.empty();
    }
    Cell cell = Phrases.selectCell(comparison, violation.cells());
    return comparison
        .streamFullRuns()
        .filter(serial -> cell.isState() && !serial.agreesOn(cell, comparison.getSuspect()))
        .findFirst()
        .flatMap(serial -> new Probes(comparison).findObserver(cell, serial, Duration.ZERO));
  }
}
