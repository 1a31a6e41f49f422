package io.raceproof.oracle.comparison;

import io.raceproof.oracle.experiment.Branch;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.oracle.outcome.StepAccess;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds a reaction that no code site shows: an actor takes a branch that no serial run takes, and
 * then answers, stores or sends something else than alone. A retry or a log line takes such a
 * branch too, and leaves those outputs as they are.
 */
record ContentionBranches(Comparison comparison) {
  private record Outcome(int siteId, boolean value) {
    static Outcome of(Branch branch) {
      return new Outcome(branch.siteId(), branch.outcome());
    }
  }

  /** Whether an actor stores or sends something else after such a branch, which may undo a harm. */
  boolean hasReaction() {
    return comparison.streamActors().anyMatch(actor -> takesBranch(actor) && hasOtherOutput(actor));
  }

  /** Whether {@code actor} answers otherwise after such a branch. That undoes no effect. */
  boolean changesAnswer(int actor) {
    return takesBranch(actor)
        && !comparison
            .getSuspect()
            .getBehavior(actor)
            .answer()
            .equals(comparison.getSoloBehavior(actor).answer());
  }

  private boolean takesBranch(int actor) {
    Set<Outcome> serialOutcomes =
        comparison
            .streamSerialRuns()
            .flatMap(this::streamBranches)
            .map(Outcome::of)
            .collect(Collectors.toSet());
    Set<Long> traceIds =
        streamBranches(comparison.getSuspect())
            .filter(branch -> !serialOutcomes.contains(Outcome.of(branch)))
            .map(Branch::traceId)
            .collect(Collectors.toSet());
    return comparison
        .getSuspect()
        .getBehavior(actor)
        .streamEvents()
        .anyMatch(event -> traceIds.contains(event.position().traceId()));
  }

  private Stream<Branch> streamBranches(Observation run) {
    return comparison.getLaboratory().findBranches(run.getSubject()).stream();
  }

  private boolean hasOtherOutput(int actor) {
    Observation suspect = comparison.getSuspect();
    return Stream.concat(
            suspect.streamCells().filter(cell -> isStoredBy(cell, actor)),
            OutsideCall.selectAccepted(suspect.getCalls()).stream()
                .filter(call -> call.getActor() == actor)
                .map(suspect::getCell))
        .anyMatch(
            cell ->
                cell.element() == null
                    ? !comparison.getSoloRun(actor).agreesOn(cell, suspect)
                    : comparison
                        .streamActors()
                        .allMatch(each -> comparison.getSoloRun(each).getValue(cell) == null));
  }

  /** A value that several actors write may be the race's own result. */
  private boolean isStoredBy(Cell cell, int actor) {
    Set<Integer> writers =
        comparison
            .getSuspect()
            .streamWrites(cell)
            .filter(
                write -> cell.element() != null || write.getResource().overlaps(cell.resource()))
            .map(StepAccess::getActor)
            .collect(Collectors.toSet());
    return writers.contains(actor) && (cell.element() != null || writers.size() == 1);
  }
}
