package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.anomaly.Edge;
import io.raceproof.oracle.anomaly.Inputs;
import io.raceproof.oracle.anomaly.Phrases;
import io.raceproof.oracle.consequence.Probes;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.protocol.event.AccessType;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds a write that is missing or wrong because its actor decided by a stale read. */
public record DerivedWrites(Comparison comparison) {
  public Optional<Violation> findViolation() {
    return comparison.streamActors().noneMatch(comparison.getGraph()::hasStaleRead)
        ? Optional.empty()
        : findCells(this::isMissing)
            .or(() -> findCells(this::isWrongForReader))
            .or(
                () ->
                    findCells(
                        cell ->
                            comparison.getSuspect().getValue(cell) != null
                                && new Probes(comparison).breaksReader(cell)));
  }

  public Optional<Violation> findDuplicateAllocation() {
    return findCells(new SharedValues(comparison)::holdsExclusiveValue)
        .filter(
            violation ->
                violation.edges().stream()
                    .anyMatch(
                        edge ->
                            comparison
                                .getSuspect()
                                .streamAccesses()
                                .anyMatch(
                                    read ->
                                        read.getType() == AccessType.READ
                                            && read.overlaps(edge.source()))))
        .map(
            violation ->
                violation.withConsequence(
                    "Two clients are given a value that no serial order hands out twice."));
  }

  private Optional<Violation> findCells(Predicate<Cell> condition) {
    if (!comparison.areAllUnaware()) {
      return Optional.empty();
    }
    Predicate<Cell> candidate =
        cell ->
            comparison.getInputs().belongsToEntity(cell)
                || (cell.isState()
                    && !Inputs.collectVariableWords(cell.getKey().key()).isEmpty()
                    && comparison
                        .streamFullRuns()
                        .flatMap(run -> run.collectWords(cell).stream())
                        .anyMatch(comparison.getInputs()::isId));
    List<Cell> cells =
        comparison.findEvidence(candidate).isEmpty()
            ? List.of()
            : comparison.findEvidence(candidate.and(condition));
    if (cells.isEmpty()) {
      return Optional.empty();
    }
    List<Edge> edges = comparison.getGraph().findAntiDependencies(cells);
    return Optional.of(
        new Violation(
            Violation.Kind.STALE_INPUT,
            cells,
            edges,
            Phrases.describeStaleRead(edges)
                + ", so "
                + Phrases.describeEnding(comparison, cells)));
  }

  /**
   * Every serial order writes the key, other than on the path of a refusal, and the suspect run
   * does not.
   */
  private boolean isMissing(Cell cell) {
    Predicate<StepAccess> coversCell =
        write ->
            write.getResource().field().isEmpty()
                || cell.resource().field().isEmpty()
                || write.getResource().field().equals(cell.resource().field());
    Observation suspect = comparison.getSuspect();
    return suspect.agreesOn(cell, comparison.getSeed())
        && comparison
            .streamFullRuns()
            .allMatch(
                serial ->
                    serial
                        .streamWrites(cell)
                        .filter(coversCell)
                        .anyMatch(
                            write ->
                                write.getActor() < 0
                                    || (suspect
                                            .streamAccesses(write.getActor())
                                            .noneMatch(
                                                other ->
                                                    other.getFrames().equals(write.getFrames())
                                                        && other.isAddition())
                                        && !omitsWork(serial, write.getActor()))))
        && (suspect.streamWrites(cell).noneMatch(coversCell)
            || (cell.element() == null && haveEqualReferences(cell)));
  }

  /**
   * A branch that replaces a note of its own, such as "still waiting", omits no work that the other
   * actor did first.
   */
  boolean omitsWork(Observation serial, int actor) {
    return serial.getBehavior(actor).listOmittedActions(comparison.getSoloBehavior(actor)).stream()
        .anyMatch(action -> comparison.readsTargetOf(action, serial, actor));
  }

  /** All references agree on the value, and a reader shows that the suspect run stored another. */
  private boolean isWrongForReader(Cell cell) {
    Observation reference = comparison.listFullRuns().get(0);
    // What only the interleaving adds to, such as a count of retries, records its path.
    boolean countsPath =
        !reference.isWritten(cell)
            && comparison.getSuspect().streamWrites(cell).allMatch(StepAccess::isAddition);
    return reference.getValue(cell) != null
        && !countsPath
        && comparison
            .streamActors()
            .noneMatch(actor -> reference.selectsOtherTarget(comparison.getSuspect(), actor))
        && haveEqualReferences(cell)
        && comparison
            .getSuspect()
            .streamWrites(cell)
            .noneMatch(
                write ->
                    comparison.getSuspect().getBehavior(write.getActor()).hasSafeMethod()
                        && write.isAddition())
        && Stream.concat(comparison.getSuspect().streamWrites(cell), reference.streamWrites(cell))
            .noneMatch(
                write ->
                    write.getActor() >= 0
                        && comparison
                            .streamFullRuns()
                            .anyMatch(serial -> omitsWork(serial, write.getActor())))
        && new Probes(comparison).findObserver(cell, reference).isPresent();
  }

  private boolean haveEqualReferences(Cell cell) {
    return comparison
        .streamFullRuns()
        .allMatch(run -> run.agreesOn(cell, comparison.listFullRuns().get(0)));
  }
}
