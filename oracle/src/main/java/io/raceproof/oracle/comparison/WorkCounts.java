package io.raceproof.oracle.comparison;

import io.raceproof.oracle.comparison.probe.Decisions;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.oracle.outcome.Ternary;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.AccessType;
import java.util.List;

/**
 * Recognizes cells that only count the paths which requests took, such as retries and cache misses.
 */
public record WorkCounts(Comparison comparison) {
  public boolean countsWork(Cell cell) {
    List<StepAccess> accesses =
        comparison.streamAllRuns().flatMap(run -> run.streamAccesses(cell)).toList();
    boolean inserted = cell.getKey().key().contains(Tokens.NOISE);
    if (accesses.isEmpty()
        || !accesses.stream()
            .allMatch(
                access ->
                    access.getActor() >= 0
                        && (access.isAddition() || (inserted && access.isWrite())))) {
      return false;
    }
    boolean readOnlyRequests =
        accesses.stream().allMatch(access -> comparison.isReadOnly(access.getActor()))
            // An amount that is added past a check is the work itself, whatever the request's
            // method.
            && (accesses.stream()
                    .allMatch(
                        access ->
                            access.getType() != AccessType.INCREMENT
                                || access.access().isUnitIncrement())
                || !comparison.getInputs().belongsToEntity(cell)
                || Refusal.listEscaped(comparison).stream()
                    .noneMatch(refusal -> refusal.isAnswered() && refusal.prevents(cell)));
    boolean undisturbedPath =
        isWorkOfRepeatedJob(cell, accesses)
            || comparison
                .streamActors()
                .anyMatch(
                    actor ->
                        comparison.getSoloRun(actor).listDifferences(comparison.getSeed()).stream()
                            .anyMatch(
                                other ->
                                    cell.element() == null
                                        ? other.equals(cell)
                                        : other.getKey().equals(cell.getKey())));
    boolean allAccepted =
        comparison
            .streamActors()
            .allMatch(actor -> comparison.getAcceptance(actor) == Acceptance.ACCEPTED);
    boolean shared = !comparison.getInputs().belongsToEntity(cell);
    if (shared && comparison.getObserver().isSequence(cell)) {
      return true;
    }
    boolean countsEvents =
        shared && accesses.stream().allMatch(access -> access.access().isUnitIncrement());
    boolean retried =
        allAccepted
            && Refusal.listEscaped(comparison).isEmpty()
            && cell.element() != null
            && comparison
                .getSuspect()
                .streamWrites(cell)
                .anyMatch(write -> comparison.isContentionStep(write.step()));
    return (countsEvents
            || retried
            || readOnlyRequests
            || (!undisturbedPath
                && (shared || (allAccepted && addsEvent(cell)))
                && !new RepeatedCompletion(comparison).writesCell(cell)))
        && comparison
                .getObserver()
                .evaluate(
                    () ->
                        new Decisions(comparison).findDependentDecision(List.of(cell)).isPresent())
            == Ternary.NO;
  }

  /** A job finds no work when it runs alone, so its work is what all serial orders agree on. */
  private boolean isWorkOfRepeatedJob(Cell cell, List<StepAccess> accesses) {
    Observation serial = comparison.listFullRuns().get(0);
    return accesses.stream()
            .map(access -> comparison.getSuspect().getBehavior(access.getActor()))
            .allMatch(writer -> writer.isJob() && !writer.awaitsNextRun())
        && comparison.streamFullRuns().allMatch(run -> run.agreesOn(cell, serial));
  }

  /**
   * Whether the suspect run adds an element or a unit to {@code cell}, as opposed to an amount or
   * nothing.
   */
  private boolean addsEvent(Cell cell) {
    return comparison.getSuspect().isWritten(cell)
        && (cell.element() != null
            || comparison
                .getSuspect()
                .streamWrites(cell)
                .allMatch(
                    write ->
                        write.access().isUnitIncrement()
                            || write.getType() != AccessType.INCREMENT));
  }
}
