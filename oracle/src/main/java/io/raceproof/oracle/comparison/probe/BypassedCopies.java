package io.raceproof.oracle.comparison.probe;

import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.CellEditor;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.Ternary;
import java.math.BigDecimal;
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
        || mayChangeAnswer(reference, comparison.getSuspect().toExperiment())) {
      return false;
    }
    Observation stale = comparison.getObserver().observeRaw(comparison.getSuspect().getSubject());
    Observation valid = comparison.getObserver().observeRaw(reference.getSubject());
    List<Cell> differences =
        stale.listDifferences(valid).stream()
            .filter(other -> other.element() == null && other.getKey().equals(cell.getKey()))
            .limit(MAX_EDITED_CELL_COUNT)
            .toList();
    return differences.stream()
            .anyMatch(other -> usesCell(valid, other, stale) && ignoresCell(stale, other, valid))
        || (differences.stream().anyMatch(count -> usesRevalidatedCopy(count, stale, valid, probed))
            && differences.stream().allMatch(other -> ignoresCell(stale, other, valid)));
  }

  /**
   * A copy that is stale in the seed is bypassed after both runs. Tests whether their other
   * differences decide the answer once {@code count} equals a source that grew as much as it did.
   */
  private boolean usesRevalidatedCopy(
      Cell count, Observation stale, Observation valid, Observation probed) {
    Optional<BigDecimal> growth = findGrowth(valid, count).filter(amount -> amount.signum() != 0);
    return growth.isPresent()
        && valid
            .streamCells()
            .filter(
                source ->
                    !source.getKey().equals(count.getKey())
                        && findGrowth(valid, source).equals(growth))
            .filter(
                source ->
                    probed
                        .streamAccesses()
                        .anyMatch(
                            read -> comparison.haveSamePattern(read.getKey(), source.getKey())))
            .flatMap(source -> findSize(valid, source).stream())
            .map(BigDecimal::toPlainString)
            .distinct()
            .limit(MAX_EDITED_CELL_COUNT)
            .anyMatch(
                size ->
                    writeCell(stale, count, size)
                        .flatMap(
                            first ->
                                writeCell(valid, count, size)
                                    .filter(second -> haveOtherAnswers(first, second)))
                        .isPresent());
  }

  private Optional<BigDecimal> findGrowth(Observation run, Cell cell) {
    return findSize(run, cell)
        .flatMap(size -> findSize(comparison.getSeed(), cell).map(size::subtract));
  }

  /** Returns the number in {@code cell}, or the size of the collection whose element it is. */
  private static Optional<BigDecimal> findSize(Observation run, Cell cell) {
    return cell.element() == null
        ? run.findNumber(cell)
        : Optional.of(BigDecimal.valueOf(run.countElements(cell)));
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
    return copyCell(other, cell, run).filter(edited -> !mayChangeAnswer(run, edited)).isPresent()
        && (run.findNumber(cell).isEmpty()
            || new Probes(comparison)
                .findContrastByNumber(probe, run.getSubject(), run, cell, Probes::haveOtherAnswers)
                .isEmpty());
  }

  private static Optional<Experiment> copyCell(Observation source, Cell cell, Observation target) {
    return Optional.ofNullable(source.getValue(cell))
        .flatMap(value -> writeCell(target, cell, value));
  }

  private static Optional<Experiment> writeCell(Observation target, Cell cell, String value) {
    return CellEditor.writeCell(target, cell, value)
        .map(edit -> target.toExperiment().withFinalEdits(List.of(edit)));
  }

  private boolean mayChangeAnswer(Observation run, Experiment other) {
    return comparison.getObserver().evaluate(() -> changesAnswer(run, other)) != Ternary.NO;
  }

  private boolean changesAnswer(Observation run, Experiment other) {
    return haveOtherAnswers(other, run.toExperiment());
  }

  private boolean haveOtherAnswers(Experiment first, Experiment second) {
    return new Probes(comparison).haveOtherResults(probe, first, second, Probes::haveOtherAnswers);
  }
}
