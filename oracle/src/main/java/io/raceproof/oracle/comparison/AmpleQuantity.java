package io.raceproof.oracle.comparison;

import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import java.math.BigDecimal;
import java.util.Optional;

/**
 * Repeats a run with enough of the quantity that only the suspect run takes below zero. What then
 * differs from the original run depends on that quantity, whichever code, library or store computes
 * it.
 */
record AmpleQuantity(Comparison comparison) {
  /** Leaves more after the suspect run than any actor leaves alone, yet fits a narrow column. */
  private static final BigDecimal DEMAND_FACTOR = BigDecimal.valueOf(3);

  /** Returns empty if there is no such quantity, or its encoding cannot be edited. */
  Optional<Experiment> createExperiment(Observation run) {
    return comparison
        .getSuspect()
        .streamCells()
        .filter(this::isOverdrawn)
        .findFirst()
        .flatMap(
            cell -> {
              BigDecimal demand =
                  comparison
                      .getSeed()
                      .findNumber(cell)
                      .orElseThrow()
                      .subtract(comparison.getSuspect().findNumber(cell).orElseThrow());
              return new Amounts(comparison, cell, 0)
                  .createExperiment(run, demand.multiply(DEMAND_FACTOR));
            });
  }

  private boolean isOverdrawn(Cell cell) {
    return cell.isState()
        && cell.element() == null
        && comparison.getSuspect().findNumber(cell).filter(left -> left.signum() < 0).isPresent()
        && comparison.getSeed().findNumber(cell).filter(held -> held.signum() > 0).isPresent()
        && comparison
            .streamSerialRuns()
            .allMatch(run -> run.findNumber(cell).filter(left -> left.signum() >= 0).isPresent());
  }
}
