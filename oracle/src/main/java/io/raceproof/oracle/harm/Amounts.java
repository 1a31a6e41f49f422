package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.CellEditor;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.protocol.event.AccessType;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;

/** Measures by how much {@code actor} changes the number in {@code cell}. */
record Amounts(Comparison comparison, Cell cell, int actor) {
  /** Returns the change without trailing zeros, so that equal changes are equal objects. */
  Optional<BigDecimal> findDelta(Observation before, Observation after) {
    return after
        .findNumber(cell)
        .filter(unused -> cell.element() == null)
        .flatMap(end -> before.findNumber(cell).map(end::subtract))
        .map(BigDecimal::stripTrailingZeros);
  }

  /** Returns the change that the actor makes alone, unless it is zero. */
  Optional<BigDecimal> findSoloDelta() {
    return findDelta(comparison.getSeed(), comparison.getSoloRun(actor))
        .filter(delta -> delta.signum() != 0);
  }

  /** Repeats {@code run} on a seed in which the cell holds {@code initial}. */
  Optional<Experiment> createExperiment(Observation run, BigDecimal initial) {
    return CellEditor.writeCell(comparison.getSeed(), cell, initial.toPlainString())
        .map(edit -> run.toExperiment().withSeedEdits(List.of(edit)));
  }

  /** Repeats {@code run} on a seed that has enough for one more of the actor's solo changes. */
  Optional<Observation> observeWithOffset(Observation run) {
    return findSoloDelta()
        .flatMap(
            delta -> comparison.getSeed().findNumber(cell).map(initial -> initial.subtract(delta)))
        .flatMap(initial -> createExperiment(run, initial))
        .flatMap(comparison.getObserver()::observeRaw);
  }

  /** Whether the actor makes the same change to another initial value, unlike an assignment. */
  boolean isAdditive() {
    return observeWithOffset(comparison.getSoloRun(actor))
        .flatMap(run -> findDelta(comparison.getSeed(), run))
        .filter(delta -> delta.signum() == 0)
        .isPresent();
  }

  boolean hasStaleRead() {
    return comparison
        .getSuspect()
        .streamAccesses(actor)
        .anyMatch(
            read ->
                read.getType() == AccessType.READ
                    && read.getResource().overlaps(cell.resource())
                    && comparison.getGraph().isStale(read));
  }
}
