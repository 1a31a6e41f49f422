package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Acceptance;
import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.anomaly.Edge;
import io.raceproof.oracle.anomaly.Phrases;
import io.raceproof.oracle.consequence.Probes;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.StepAccess;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds two new records, each of which retires the other in a serial order, as a new default
 * address does.
 */
public record SupersededRecords(Comparison comparison) {
  public Optional<Violation> findViolation() {
    if (comparison
            .streamActors()
            .anyMatch(actor -> comparison.getAcceptance(actor) == Acceptance.REFUSED)
        || comparison.getSuspect().getRun().steps().stream().anyMatch(comparison::isContentionStep)
        || !Refusal.listAll(comparison).isEmpty()
        || streamSupersessions(comparison.getSuspect()).findAny().isPresent()) {
      return Optional.empty();
    }
    List<Cell> cells =
        comparison.findEvidence(
            cell ->
                cell.isState()
                    && comparison.getSuspect().getValue(cell) != null
                    && comparison
                        .streamFullRuns()
                        .allMatch(
                            serial ->
                                streamSupersessions(serial)
                                    .anyMatch(
                                        write ->
                                            comparison.haveSamePattern(
                                                write.getKey(),
                                                comparison.findConcreteKey(cell)))));
    if (cells.isEmpty()
        || !comparison
            .streamFullRuns()
            .allMatch(
                serial ->
                    comparison.listDifferences(serial).stream()
                        .filter(cells::contains)
                        .findFirst()
                        .flatMap(cell -> new Probes(comparison).findObserver(cell, serial))
                        .isPresent())) {
      return Optional.empty();
    }
    List<Edge> reads = comparison.getGraph().findAntiDependencies(cells, cells);
    return Optional.of(
        new Violation(
            Violation.Kind.STALE_INPUT,
            cells,
            reads.isEmpty() ? comparison.getGraph().findWriteDependencies(cells) : reads,
            Phrases.describeStaleRead(reads)
                + ", and neither request retires the other's record, so "
                + Phrases.describeEnding(comparison, cells)));
  }

  /**
   * Streams the writes to a record that another actor created, and that their own actor does not
   * write when it runs alone.
   */
  private Stream<StepAccess> streamSupersessions(Observation run) {
    return run.streamAccesses()
        .filter(
            write ->
                write.isWrite()
                    && !write.isAddition()
                    && write.getActor() >= 0
                    && comparison.getTrial().seed().findValue(write.getKey()).isEmpty()
                    && comparison
                        .getSoloRun(write.getActor())
                        .streamAccesses()
                        .filter(StepAccess::isWrite)
                        .noneMatch(write::overlaps))
        .filter(
            write ->
                run.streamAccesses()
                    .anyMatch(
                        creation ->
                            creation.isWrite()
                                && (creation.isAddition()
                                    || run.maskKey(write.getKey()).equals(write.getKey()))
                                && creation.index() < write.index()
                                && creation.getActor() != write.getActor()
                                && creation.overlaps(write)));
  }
}
