package io.raceproof.oracle.consequence;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.experiment.Reader;
import io.raceproof.oracle.experiment.Subject;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.protocol.event.Site;
import java.util.List;
import java.util.Optional;

/**
 * Finds code that consumes what exceeds a limit, and still produces the output of a serial order,
 * such as an invoice that is capped, or a step that merges duplicates.
 */
public record AbsorbingReaders(Comparison comparison) {
  /** Whether other code than a read-only request reads the key of {@code cell}. */
  public boolean hasConsumer(Cell cell) {
    return new Probes(comparison)
        .listReaders(cell).stream()
            .map(Reader::trace)
            .filter(trace -> trace.findRootEntry().filter(Messages::hasSafeMethod).isEmpty())
            .flatMap(trace -> trace.events().stream())
            .flatMap(event -> event.accesses().stream())
            .anyMatch(
                access ->
                    access.type().isRead()
                        && comparison.haveSamePattern(
                            access.resource().withoutField(), comparison.findConcreteKey(cell)));
  }

  public Optional<Site> findReader(Cell cell) {
    Probes probes = new Probes(comparison);
    return probes
        .streamProbes(
            cell,
            reader -> reader.trace().findRootEntry().filter(Messages::hasSafeMethod).isEmpty())
        .filter(probe -> !probe.own() && absorbsSurplus(probe, cell))
        .map(probe -> probe.root().site())
        .findFirst()
        .filter(site -> new Decisions(comparison).findChangedDecision(List.of(cell)).isEmpty());
  }

  private boolean absorbsSurplus(Probes.BoundProbe probe, Cell cell) {
    boolean number = new Probes(comparison).isNumber(cell);
    // The run that bound the probe excludes most readers without a further experiment.
    if (new Probes(comparison)
        .runProbe(probe, comparison.getSuspect().toExperiment())
        .filter(
            run -> number ? hasEffect(run) : run.streamAccesses().anyMatch(each -> each.isWrite()))
        .isEmpty()) {
      return false;
    }
    Optional<Observation> actual =
        observeProbe(probe, comparison.getSuspect().getSubject())
            .filter(run -> number || consumesNewElements(run, cell));
    // A reader that only reacts to a threshold, as to a sold-out product, has no effect before it.
    return actual.isPresent()
        && observeProbe(probe, Subject.SEED)
            .filter(initial -> !number || hasEffect(initial))
            .filter(initial -> haveOtherOutputs(actual.get(), initial, cell))
            .isPresent()
        && comparison
            .streamFullRuns()
            .flatMap(serial -> observeProbe(probe, serial.getSubject()).stream())
            .anyMatch(expected -> !haveOtherOutputs(actual.get(), expected, cell));
  }

  /** A reader that takes only one element leaves the surplus to its next run. */
  private boolean consumesNewElements(Observation run, Cell cell) {
    List<Cell> elements =
        comparison.getSuspect().listDifferences(comparison.getSeed()).stream()
            .filter(other -> other.element() != null && other.getKey().equals(cell.getKey()))
            .filter(other -> comparison.getSuspect().getValue(other) != null)
            .toList();
    return !elements.isEmpty() && elements.stream().allMatch(other -> run.getValue(other) == null);
  }

  /** The outputs are the calls, and the writes to other keys than that of {@code input}. */
  private static boolean haveOtherOutputs(Observation first, Observation second, Cell input) {
    return first.listDifferences(second).stream()
        .anyMatch(
            cell ->
                !cell.isState()
                    || (!cell.getKey().equals(input.getKey())
                        && (first.isWritten(cell) || second.isWritten(cell))));
  }

  private static boolean hasEffect(Observation run) {
    return run.streamCells().anyMatch(cell -> cell.kind() == Cell.Kind.EFFECT);
  }

  private Optional<Observation> observeProbe(Probes.BoundProbe probe, Subject subject) {
    return comparison.getObserver().observeMasked(Experiment.of(subject).withProbe(probe.probe()));
  }
}
