package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.anomaly.Inputs;
import io.raceproof.oracle.consequence.Healing;
import io.raceproof.oracle.consequence.Probes;
import io.raceproof.oracle.experiment.Probe;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.run.RunStep;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds work that only the suspect run hands to code which the sandbox does not run, and which may
 * undo a harm.
 */
public record Compensations(Comparison comparison) {
  public Violation addDoubt(Violation violation) {
    Observation suspect = comparison.getSuspect();
    int firstIndex = violation.edges().get(0).source().index();
    Set<String> effectIds =
        violation.cells().stream()
            .filter(cell -> !cell.isState() && suspect.getValue(cell) != null)
            .flatMap(cell -> Tokens.streamWords(cell.getKey().key() + " " + cell.element()))
            .filter(comparison.getInputs()::isId)
            .collect(Collectors.toCollection(HashSet::new));
    suspect.getCalls().stream()
        .filter(
            call ->
                call.effect() != null
                    && violation.cells().stream().anyMatch(cell -> !cell.isState()))
        .flatMap(call -> Messages.listResults(call.getEvent()).stream())
        .filter(leaf -> leaf.field().isEmpty())
        .forEach(leaf -> effectIds.addAll(Inputs.collectVariableWords(leaf.value())));
    Stream<String> calls =
        OutsideCall.selectAccepted(suspect.getCalls()).stream()
            .filter(
                call ->
                    call.index() > firstIndex
                        && (isUnexpected(call.step(), violation)
                            || (call.effect() != null && comparison.isContentionStep(call.step()))))
            .filter(
                call ->
                    !violation.cells().contains(suspect.getCell(call))
                        || violation.kind() == Violation.Kind.REPEATED_EFFECT)
            .map(OutsideCall::getAddress);
    Stream<String> writes =
        suspect
            .streamAccesses()
            .filter(
                write ->
                    write.isWrite()
                        && write.getType() != AccessType.INCREMENT
                        && write.getType() != AccessType.DELETE
                        && write.index() > firstIndex
                        && isUnexpected(write.step(), violation)
                        && !Healing.isDelivered(write, suspect))
            .filter(
                write ->
                    streamExpectedRuns(violation)
                        .flatMap(Observation::streamAccesses)
                        .noneMatch(
                            other ->
                                other.isWrite()
                                    && other.getActor() == write.getActor()
                                    && comparison.haveSamePattern(other.getKey(), write.getKey())))
            .filter(
                write ->
                    Tokens.streamWords(write.getEvent().operation().request().toUtf8())
                            .anyMatch(effectIds::contains)
                        || (new Probes(comparison).hasBackgroundReader(write.getKey())
                            && !isFinalJobResult(write, violation)))
            .map(write -> "a write to " + write.getKey().key());
    return Stream.concat(calls, writes)
        .findFirst()
        .map(
            work ->
                violation.withDoubt(
                    work + " happens only in this interleaving and may undo that",
                    Remedies.declareInvariant(comparison)))
        .orElse(violation);
  }

  /**
   * Whether {@code write} is the harm itself, and only its own job reads the key in the background.
   * A later run of that job must leave the harm as it is.
   */
  private boolean isFinalJobResult(StepAccess write, Violation violation) {
    Observation suspect = comparison.getSuspect();
    List<Cell> cells =
        violation.cells().stream()
            .filter(
                cell ->
                    cell.isState()
                        && suspect.streamWrites(cell).anyMatch(own -> own.index() == write.index()))
            .toList();
    return write.getActor() >= 0
        && violation.consequence() != null
        && !cells.isEmpty()
        && suspect.getBehavior(write.getActor()).isJob()
        && suspect
            .getBehavior(write.getActor())
            .findRoot()
            .filter(
                job ->
                    new Probes(comparison)
                        .streamBackgroundReaders(write.getKey())
                        .allMatch(job.site()::equals))
            .map(job -> new Probe(job.position().traceId(), Map.of(), comparison.getMaxStaleness()))
            .flatMap(
                probe ->
                    comparison.getObserver().observeMasked(suspect.toExperiment().withProbe(probe)))
            .filter(later -> cells.stream().allMatch(cell -> later.agreesOn(cell, suspect)))
            .isPresent();
  }

  private boolean isUnexpected(RunStep step, Violation violation) {
    // The steps of a transaction share the site of its commit.
    return step.event().accesses().size() > 1
        || streamExpectedRuns(violation)
            .flatMap(run -> run.getRun().steps().stream())
            .noneMatch(other -> other.event().site().frames().equals(step.event().site().frames()));
  }

  private Stream<Observation> streamExpectedRuns(Violation violation) {
    return violation.kind().getHarm() == Harm.ORDER_VIOLATION
        ? comparison.listReferences().stream()
        : comparison.streamSerialRuns();
  }
}
