package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.consequence.AbsorbingReaders;
import io.raceproof.oracle.consequence.Probes;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.AccessType;
import java.util.Set;

/** Classifies a violation that leaves every existing record as a serial order does. */
record AddedRecords(Comparison comparison, Violation violation) {
  /** Whether a stale read only adds or changes new records, and no reader fails on them. */
  boolean coverViolation() {
    return (violation.kind() == Violation.Kind.DOUBLE_WIN
            || violation.kind() == Violation.Kind.STALE_INPUT)
        && violation.cells().stream().allMatch(this::containsCell)
        && comparison
            .streamFullRuns()
            .anyMatch(
                serial ->
                    comparison.listDifferences(serial).stream()
                        .allMatch(cell -> containsCell(cell) || holdsRecordId(cell)))
        && violation.cells().stream().noneMatch(new Probes(comparison)::breaksReader);
  }

  /** A check may just save work, and a page lists a tolerated duplicate like any other. */
  boolean haveConsumer() {
    return new AbsorbingReaders(comparison).hasConsumer(violation.cells().get(0));
  }

  /**
   * Whether there are as many records as in every serial order, and their writers acted on no stale
   * plain read. They then differ by the result of an atomic step, which they state truly.
   */
  boolean logAtomicResults() {
    Observation suspect = comparison.getSuspect();
    return violation.edges().stream().allMatch(edge -> edge.source().getType() != AccessType.READ)
        && violation.cells().stream()
            .allMatch(
                cell ->
                    comparison
                            .streamFullRuns()
                            .allMatch(run -> run.countElements(cell) == suspect.countElements(cell))
                        && comparison
                            .streamAllRuns()
                            .flatMap(run -> run.streamAccesses(cell))
                            .map(StepAccess::getType)
                            .allMatch(AccessType.APPEND::equals));
  }

  boolean containsCell(Cell cell) {
    Observation suspect = comparison.getSuspect();
    return cell.element() != null
        && comparison.getSeed().getValue(cell) == null
        && comparison
            .streamFullRuns()
            .allMatch(serial -> suspect.countElements(cell) >= serial.countElements(cell));
  }

  /** Whether {@code cell} refers to one of the records by its generated id. */
  private boolean holdsRecordId(Cell cell) {
    Observation suspect = comparison.getSuspect();
    return cell.isState()
        && violation.cells().stream()
            .anyMatch(
                added ->
                    suspect
                        .streamEntries(added)
                        .anyMatch(
                            entry -> {
                              Set<String> id = Tokens.collectWords(entry.key().key());
                              id.removeAll(Tokens.collectWords(added.getKey().key()));
                              return !id.isEmpty() && suspect.collectWords(cell).containsAll(id);
                            }));
  }
}
