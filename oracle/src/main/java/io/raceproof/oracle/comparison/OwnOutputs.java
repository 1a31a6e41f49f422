package io.raceproof.oracle.comparison;

import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.oracle.outcome.StepAccess;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares what only {@code actor} stores or sends with what it does alone. */
public record OwnOutputs(Comparison comparison, int actor) {
  public boolean hasStoredChanges() {
    return listChanges(comparison.getSuspect()).stream().anyMatch(Cell::isState);
  }

  boolean hasChanges() {
    return !listChanges(comparison.getSuspect()).isEmpty();
  }

  /**
   * Whether an output records that the actor came too late, wherever that is decided. With an ample
   * quantity, such a status is again as alone, unlike a copy of the quantity or a sequence number.
   * True if that experiment fails. Without a quantity, any stored new word that no store returned
   * counts.
   */
  public boolean recordsShortage() {
    List<Cell> changes = listChanges(comparison.getSuspect());
    if (changes.isEmpty()) {
      return false;
    }
    Optional<Experiment> experiment =
        new AmpleQuantity(comparison).createExperiment(comparison.getSuspect());
    if (experiment.isEmpty()) {
      return !changes.stream().filter(Cell::isState).allMatch(this::copiesResults);
    }
    return experiment
            .flatMap(comparison.getObserver()::observeMasked)
            .map(this::listChanges)
            .filter(
                remaining ->
                    changes.stream()
                        .allMatch(cell -> remaining.stream().anyMatch(cell::hasSameLocation)))
            .isEmpty()
        || recursWithoutContention(changes);
  }

  /**
   * A status such as {@code left == 0} is equal for a loser and for an actor that runs alone on an
   * ample quantity. A copy of the quantity or a sequence number is not. True if that run fails.
   */
  private boolean recursWithoutContention(List<Cell> changes) {
    return new AmpleQuantity(comparison)
        .createExperiment(comparison.getSoloRun(actor))
        .flatMap(comparison.getObserver()::observeMasked)
        .filter(
            ample ->
                changes.stream().noneMatch(cell -> ample.agreesOn(cell, comparison.getSuspect())))
        .isEmpty();
  }

  private boolean copiesResults(Cell cell) {
    Observation suspect = comparison.getSuspect();
    Observation alone = comparison.getSoloRun(actor);
    Set<String> knownWords = new HashSet<>(suspect.getBehavior(actor).collectReturnedWords());
    alone
        .streamCells()
        .filter(cell::hasSameLocation)
        .map(alone::collectWords)
        .forEach(knownWords::addAll);
    return knownWords.containsAll(suspect.collectWords(cell));
  }

  private List<Cell> listChanges(Observation run) {
    return Stream.concat(
            run.streamCells().filter(cell -> isStoredByActor(run, cell)),
            OutsideCall.selectAccepted(run.getCalls()).stream()
                .filter(call -> call.getActor() == actor)
                .map(run::getCell))
        .filter(
            cell ->
                cell.element() == null
                    ? !comparison.getSoloRun(actor).agreesOn(cell, run)
                    : comparison
                        .streamActors()
                        .allMatch(each -> comparison.getSoloRun(each).getValue(cell) == null))
        .toList();
  }

  /** A value that several actors write may be the race's own result. */
  private boolean isStoredByActor(Observation run, Cell cell) {
    Set<Integer> writers =
        run.streamWrites(cell)
            .filter(
                write -> cell.element() != null || write.getResource().overlaps(cell.resource()))
            .map(StepAccess::getActor)
            .collect(Collectors.toSet());
    return writers.contains(actor) && (cell.element() != null || writers.size() == 1);
  }
}
