package io.raceproof.oracle.proof;

import io.raceproof.oracle.comparison.Amounts;
import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.OwnOutputs;
import io.raceproof.oracle.comparison.Phrases;
import io.raceproof.oracle.comparison.Refusal;
import io.raceproof.oracle.comparison.cause.Attribution;
import io.raceproof.oracle.comparison.cause.DoubleWins;
import io.raceproof.oracle.comparison.cause.Violation;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.oracle.outcome.Ternary;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.ProofKind;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Every client is told that it succeeded, where each serial order refuses one. The quantity that
 * decides the refusal ends below zero or grants more than it held, or a single-use thing is used
 * twice.
 */
record Oversell(Comparison comparison, Violation violation, DoubleWins wins) {
  Oversell(Comparison comparison, Violation violation) {
    this(comparison, violation, new DoubleWins(comparison));
  }

  Optional<ProvenHarm> findProof() {
    if (violation.kind().getHarm() == Harm.ORDER_VIOLATION
        || !acceptsRefusedClients()
        || wins.refusals().stream().anyMatch(Refusal::limitsRate)
        || wins.mayBeLimitedInTime()) {
      return Optional.empty();
    }
    return findNegativeQuantity()
        .map(
            cell ->
                createProof(
                    cell,
                    Phrases.describeCell(cell)
                        + " ends below zero, which its check exists to prevent."))
        .or(
            () ->
                new SingleUse(wins)
                    .findTwiceUsedCell()
                    .map(
                        cell ->
                            createProof(
                                cell,
                                "Both clients are told that they got what "
                                    + Phrases.describeCell(cell)
                                    + " grants only once.")))
        .or(
            () ->
                findOverdrawnQuantity()
                    .map(
                        cell ->
                            createProof(
                                cell,
                                "More is handed out than "
                                    + Phrases.describeCell(cell)
                                    + " held, and the store does not show it.")))
        .filter(
            unused ->
                comparison
                    .streamActors()
                    .noneMatch(actor -> new OwnOutputs(comparison, actor).recordsShortage()))
        .filter(unused -> !Proofs.hasLaterReaction(comparison, wins.listCheckedCells()));
  }

  private boolean acceptsRefusedClients() {
    return wins.refusals().size() == comparison.listFullRuns().size()
        && wins.refusals().stream().allMatch(Refusal::isAnswered)
        && comparison.streamActors().allMatch(comparison::isToldOfSuccess);
  }

  private Optional<Cell> findNegativeQuantity() {
    return streamQuantities()
        .filter(cell -> isNegative(comparison.getSuspect(), cell) && decidesRefusals(cell))
        .filter(this::hasZeroAsBound)
        .findFirst();
  }

  /** A decrement is lost, so the number stays at or above zero. */
  private Optional<Cell> findOverdrawnQuantity() {
    return streamQuantities()
        .filter(
            cell ->
                comparison
                        .streamActors()
                        .flatMap(
                            actor -> new Amounts(comparison, cell, actor).findSoloDelta().stream())
                        .reduce(
                            comparison.getSeed().findNumber(cell).orElseThrow(), BigDecimal::add)
                        .signum()
                    < 0)
        .filter(
            cell ->
                (losesStatedAmount(cell) && decidesRefusals(cell))
                    || wins.findExhaustedQuantity().filter(cell::equals).isPresent())
        .filter(this::hasZeroAsBound)
        .findFirst();
  }

  /** A check for any remainder at all lets serial traffic end below zero too. */
  private boolean hasZeroAsBound(Cell cell) {
    return comparison
        .streamActors()
        .allMatch(
            actor ->
                comparison
                        .getObserver()
                        .evaluate(new Amounts(comparison, cell, actor)::overdrawsAlone)
                    == Ternary.NO);
  }

  private boolean losesStatedAmount(Cell cell) {
    return comparison
            .streamActors()
            .allMatch(
                actor ->
                    new Amounts(comparison, cell, actor).isArgument()
                        && new Amounts(comparison, cell, actor).hasStaleRead())
        && comparison.getSuspect().streamWrites(cell).noneMatch(StepAccess::isAddition)
        && comparison.getSuspect().findNumber(cell).filter(left -> left.signum() > 0).isPresent()
        && comparison
            .streamActors()
            .allMatch(actor -> comparison.getSuspect().isWrittenBy(cell, actor));
  }

  /**
   * Streams the lasting checked numbers that every actor lowers, and that no serial order leaves
   * below zero.
   */
  private Stream<Cell> streamQuantities() {
    return wins.listCheckedCells().stream()
        .filter(
            cell ->
                cell.element() == null
                    && comparison.getSeed().getValue(cell) != null
                    && wins.isLasting(cell))
        .filter(
            cell ->
                comparison
                    .streamActors()
                    .allMatch(
                        actor ->
                            new Amounts(comparison, cell, actor)
                                .findSoloDelta()
                                .filter(delta -> delta.signum() < 0)
                                .isPresent()))
        .filter(
            cell -> comparison.streamSerialRuns().noneMatch(serial -> isNegative(serial, cell)));
  }

  private boolean decidesRefusals(Cell cell) {
    return wins.refusals().stream().anyMatch(refusal -> refusal.dependsOn(List.of(cell)));
  }

  private static boolean isNegative(Observation run, Cell cell) {
    return run.findNumber(cell).filter(number -> number.signum() < 0).isPresent();
  }

  private ProvenHarm createProof(Cell cell, String consequence) {
    return ProvenHarm.ofHigh(
        ProofKind.OVERSELL,
        new Attribution(comparison, violation).nameCell(cell),
        List.of(),
        consequence);
  }
}
