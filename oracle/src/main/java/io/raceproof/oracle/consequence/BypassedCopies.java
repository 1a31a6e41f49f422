package io.raceproof.oracle.consequence;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.CellEditor;
import io.raceproof.oracle.outcome.Observation;
import java.util.List;
import java.util.Optional;

/**
 * Recognizes a reader that validates a copy against its source in memory. Its commands are the same
 * for a valid and a stale copy, so only edits of the copy show whether {@code probe} uses it.
 */
record BypassedCopies(Comparison comparison, Probes.BoundProbe probe, Observation reference) {
  private static final int MAX_EDITED_CELL_COUNT = 4;

  /**
   * Whether a differing value in the key of {@code cell} decides the answer after {@code
   * reference}, but not after the suspect run. {@code probed} is the reader's run after the latter.
   */
  boolean isBypassed(Cell cell, Observation probed) {
    if (!readsSource(probed, cell)
        || changesAnswer(reference, comparison.getSuspect().toExperiment())) {
      return false;
    }
    Observation stale = comparison.getObserver().observeRaw(comparison.getSuspect().getSubject());
    Observation valid = comparison.getObserver().observeRaw(reference.getSubject());
    return stale.listDifferences(valid).stream()
        .filter(other -> other.element() == null && other.getKey().equals(cell.getKey()))
        .limit(MAX_EDITED_CELL_COUNT)
        .anyMatch(other -> usesCell(valid, other, stale) && ignoresCell(stale, other, valid));
  }

  private boolean readsSource(Observation probed, Cell copy) {
    return probed
        .streamAccesses()
        .filter(read -> read.getType().isRead() && !read.getKey().equals(copy.getKey()))
        .anyMatch(
            read ->
                comparison
                    .getSuspect()
                    .streamAccesses()
                    .anyMatch(
                        write ->
                            write.isWrite()
                                && comparison.haveSamePattern(write.getKey(), read.getKey())));
  }

  private boolean usesCell(Observation run, Cell cell, Observation other) {
    return copyCell(other, cell, run).filter(edited -> changesAnswer(run, edited)).isPresent();
  }

  /** Two close numbers may be on one side of a threshold, so distant ones are tried too. */
  private boolean ignoresCell(Observation run, Cell cell, Observation other) {
    return copyCell(other, cell, run).filter(edited -> !changesAnswer(run, edited)).isPresent()
        && (run.findNumber(cell).isEmpty()
            || !new Probes(comparison)
                .dependsOnNumber(probe, run.getSubject(), run, cell, Probes::haveOtherAnswers));
  }

  private static Optional<Experiment> copyCell(Observation source, Cell cell, Observation target) {
    return Optional.ofNullable(source.getValue(cell))
        .flatMap(value -> CellEditor.writeCell(target, cell, value))
        .map(edit -> target.toExperiment().withFinalEdits(List.of(edit)));
  }

  private boolean changesAnswer(Observation run, Experiment other) {
    return new Probes(comparison)
        .haveOtherResults(probe, other, run.toExperiment(), Probes::haveOtherAnswers);
  }
}
