package io.raceproof.oracle.harm;

import io.raceproof.oracle.Judgment;
import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.anomaly.Phrases;
import io.raceproof.oracle.consequence.AbsorbingReaders;
import io.raceproof.oracle.consequence.Probes;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import java.util.List;
import java.util.Optional;

/** Doubts a violation that a design which tolerates the race shows too. */
public record ToleratedRaces(Comparison comparison, Violation violation) {
  /** {@code consequential} is whether an experiment has shown that the violation matters. */
  public Optional<Judgment.Undecided> findDoubt(boolean consequential) {
    if (violation.cells().isEmpty() || !violation.cells().stream().allMatch(Cell::isState)) {
      return Optional.empty();
    }
    return Optional.of("the code that consumes that record neither decides otherwise nor fails")
        .filter(objection -> !consequential && addsOnlyRecords())
        .or(this::describeCooldown)
        .or(this::describeAbsorption)
        .or(this::describeRotation)
        .map(
            objection ->
                violation
                    .withDoubt(
                        objection, Remedies.declareCell(comparison, violation.cells().get(0)))
                    .doubt());
  }

  /**
   * Whether a stale read only adds or changes new records, which other code consumes. A check may
   * just save work, and a page lists a tolerated duplicate like any other.
   */
  private boolean addsOnlyRecords() {
    return (violation.kind() == Violation.Kind.DOUBLE_WIN
            || violation.kind() == Violation.Kind.STALE_INPUT)
        && violation.cells().stream().allMatch(this::isAddedRecord)
        && comparison
            .streamFullRuns()
            .anyMatch(
                serial -> comparison.listDifferences(serial).stream().allMatch(this::isAddedRecord))
        && new AbsorbingReaders(comparison).hasConsumer(violation.cells().get(0))
        && violation.cells().stream().noneMatch(new Probes(comparison)::breaksReader);
  }

  private boolean isAddedRecord(Cell cell) {
    Observation suspect = comparison.getSuspect();
    return cell.element() != null
        && comparison.getSeed().getValue(cell) == null
        && comparison
            .streamFullRuns()
            .allMatch(serial -> suspect.countElements(cell) >= serial.countElements(cell));
  }

  /** A check that refuses a repeat of one request guards more than a rate. */
  private Optional<String> describeCooldown() {
    DoubleWins wins = new DoubleWins(comparison, Refusal.listEscaped(comparison));
    return Optional.of("a serial order ends alike once the check has lapsed, as after a cooldown")
        .filter(
            objection ->
                violation.kind() == Violation.Kind.DOUBLE_WIN
                    && new SurplusWrites(wins).haveSeparateIntents()
                    && wins.refusals().stream().anyMatch(Refusal::endsAlikeAfterLapse));
  }

  private Optional<String> describeAbsorption() {
    if (violation.kind() != Violation.Kind.DOUBLE_WIN) {
      return Optional.empty();
    }
    List<Cell> checked =
        new DoubleWins(comparison, Refusal.listEscaped(comparison)).listCheckedCells();
    return Optional.of(violation.cells().get(0))
        .filter(
            first ->
                violation.cells().stream()
                    .allMatch(
                        cell ->
                            cell.hasSameLocation(first)
                                && checked.stream().anyMatch(cell::hasSameLocation)))
        .flatMap(new AbsorbingReaders(comparison)::findReader)
        .map(site -> Phrases.describeSite(site) + " then acts as after a serial order");
  }

  /** What only the other choice would have written is missing, but not lost. */
  private Optional<String> describeRotation() {
    SharedValues values = new SharedValues(comparison);
    return Optional.of("later requests are given that choice again in turn, as by load balancing")
        .filter(
            objection ->
                violation.kind() != Violation.Kind.DOUBLE_WIN
                    && violation.cells().stream()
                        .allMatch(
                            cell ->
                                isAddedRecord(cell)
                                    || comparison.getSuspect().agreesOn(cell, comparison.getSeed())
                                    || values.holdsRotatingValue(cell))
                    && comparison.listDifferences().stream().anyMatch(values::holdsRotatingValue));
  }
}
