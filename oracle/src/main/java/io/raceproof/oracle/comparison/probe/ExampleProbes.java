package io.raceproof.oracle.comparison.probe;

import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.experiment.Probe;
import io.raceproof.oracle.experiment.Reader;
import io.raceproof.oracle.experiment.Subject;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Runs readers on the entities of their own recordings, with a number altered there. That needs no
 * id substitution, so it also works where a token or another record selects the entity.
 */
record ExampleProbes(Comparison comparison) {
  /**
   * Streams the readers for which {@code difference} holds between zero and a large value in a cell
   * like {@code cell}.
   */
  Stream<Contrast> streamDependentReaders(
      Cell cell, BiPredicate<Observation, Observation> difference) {
    Probes probes = new Probes(comparison);
    return probes.listReaders(cell).stream()
        .filter(reader -> !probes.isStubbed(reader, cell))
        .flatMap(reader -> findContrast(reader, cell, difference).stream());
  }

  private Optional<Contrast> findContrast(
      Reader reader, Cell cell, BiPredicate<Observation, Observation> difference) {
    Probes.BoundProbe probe =
        new Probes.BoundProbe(
            new Probe(reader.trace().traceId(), Map.of()),
            reader.trace().findRootEntry().orElseThrow(),
            false,
            reader.period());
    return observeExample(reader)
        .flatMap(
            example ->
                findCounterpart(example, cell)
                    .flatMap(
                        other ->
                            new Probes(comparison)
                                .findContrastByNumber(
                                    probe, example.getSubject(), example, other, difference)));
  }

  boolean canTest(Reader reader, Cell cell) {
    return !new Probes(comparison).isStubbed(reader, cell)
        && observeExample(reader).flatMap(example -> findCounterpart(example, cell)).isPresent();
  }

  private Optional<Observation> observeExample(Reader reader) {
    return comparison
        .getObserver()
        .observeRaw(Experiment.of(new Subject.Example(reader.trace().traceId())));
  }

  private Optional<Cell> findCounterpart(Observation example, Cell cell) {
    return example
        .streamCells()
        .filter(other -> areAlike(cell, other) && example.findNumber(other).isPresent())
        .findFirst();
  }

  private boolean areAlike(Cell cell, Cell other) {
    return other.element() == null
        && other.path().equals(cell.path())
        && other.resource().field().equals(cell.resource().field())
        && comparison.haveSamePattern(other.getKey(), cell.getKey());
  }
}
