package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.protocol.event.AccessType;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Recognizes a request that passes an early check, loses the atomic claim that follows, and takes a
 * fallback which its answer shows. A serial order refuses it earlier, so none has that outcome.
 */
record ClaimFallbacks(Comparison comparison) {
  boolean explainOutcome() {
    return comparison
        .getSuspect()
        .streamAccesses()
        .filter(this::isHandledLoss)
        .anyMatch(
            claim ->
                comparison
                    .streamSerialRuns()
                    .filter(
                        others ->
                            comparison
                                .streamActors()
                                .allMatch(
                                    actor -> others.hasActor(actor) == (actor != claim.getActor())))
                    .anyMatch(others -> addsOnlyFallback(claim, others)));
  }

  private boolean isHandledLoss(StepAccess claim) {
    Observation suspect = comparison.getSuspect();
    int actor = claim.getActor();
    return actor >= 0
        && !claim.getResource().isLock()
        && (claim.getType() == AccessType.FAILED_CLAIM || hasOtherResult(claim))
        && suspect
            .streamAccesses()
            .anyMatch(
                write ->
                    write.isWrite()
                        && write.getActor() != actor
                        && write.index() < claim.index()
                        && write.overlaps(claim))
        && suspect
            .streamAccesses(actor)
            .anyMatch(
                read ->
                    read.getType() == AccessType.READ
                        && read.index() < claim.index()
                        && read.overlaps(claim))
        && suspect.getBehavior(actor).hasOtherDecision(comparison.getSoloBehavior(actor));
  }

  /** A script or an increment shows a loss only by its result. */
  private boolean hasOtherResult(StepAccess claim) {
    return (claim.getType() == AccessType.UPDATE || claim.getType() == AccessType.INCREMENT)
        && comparison
            .getSoloRun(claim.getActor())
            .streamAccesses()
            .filter(solo -> solo.step().stepKey().equals(claim.step().stepKey()))
            .anyMatch(
                solo ->
                    !solo.getEvent()
                        .operation()
                        .response()
                        .equals(claim.getEvent().operation().response()));
  }

  /** Whether the loser keeps all that {@code others} did, and nothing that it does as a winner. */
  private boolean addsOnlyFallback(StepAccess claim, Observation others) {
    List<Cell> additions = comparison.getSuspect().listDifferences(others);
    return !additions.isEmpty()
        && additions.stream().allMatch(cell -> others.agreesOn(cell, comparison.getSeed()))
        && additions.stream()
            .filter(cell -> !cell.isState())
            .allMatch(cell -> isFallbackEffect(claim, cell))
        && additions.stream()
            .filter(Cell::isState)
            .collect(Collectors.groupingBy(Cell::getKey))
            .values()
            .stream()
            .allMatch(cells -> isFallbackRecord(claim, cells));
  }

  private boolean isFallbackRecord(StepAccess claim, List<Cell> cells) {
    Observation suspect = comparison.getSuspect();
    return cells.stream()
            .anyMatch(cell -> !suspect.agreesOn(cell, comparison.getSoloRun(claim.getActor())))
        && suspect
            .streamWrites(cells.get(0))
            .anyMatch(
                write -> write.getActor() == claim.getActor() && write.index() >= claim.index());
  }

  /** The fallback of a repeated request would contradict or repeat the winner's effect. */
  private boolean isFallbackEffect(StepAccess claim, Cell cell) {
    Observation suspect = comparison.getSuspect();
    int actor = claim.getActor();
    return "1".equals(suspect.getValue(cell))
        && comparison.getSoloRun(actor).getValue(cell) == null
        && !comparison.getInputs().collectOwnWords(actor).isEmpty()
        && Effects.streamAccepted(suspect)
            .anyMatch(
                call ->
                    suspect.getCell(call).equals(cell)
                        && call.getActor() == actor
                        && call.index() > claim.index());
  }
}
