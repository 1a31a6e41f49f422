package io.raceproof.oracle.comparison.probe;

import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.experiment.Probe;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.RunStep;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;

/**
 * Tests whether a job would reach a key in every run. A probe starts from what the job's recorded
 * example read, which may be a work item that it has consumed since, or the absence of a marker
 * that it has set.
 */
record JobRecurrence(Comparison comparison) {
  /** Whether {@code job} consumes none of its example's state, or reaches the key again. */
  boolean recursOn(Probes.BoundProbe job, Cell cell) {
    Probes probes = new Probes(comparison);
    Probe first = job.probe();
    Probe second = first.withDelay(first.delay().plus(comparison.getMaxStaleness()));
    Optional<Observation> once = probes.runProbe(job, comparison.getSuspect().toExperiment());
    if (once.filter(run -> !mayConsumeRemoteItem(run, cell)).isEmpty()) {
      return false;
    }
    return !consumesState(once.get())
        || comparison
            .getObserver()
            .observeRaw(comparison.getSuspect().toExperiment().withProbe(first).withProbe(second))
            .filter(
                run -> run.streamAccesses().anyMatch(access -> probes.concernsCell(access, cell)))
            .isPresent();
  }

  /**
   * Whether {@code job} takes a limited batch of keys like that of {@code cell}. The sandbox lacks
   * the other keys, which may fill each batch in production.
   */
  boolean dependsOnBacklog(Probes.BoundProbe job, Cell cell) {
    Resource key = comparison.findConcreteKey(cell);
    return new Probes(comparison)
        .runProbe(job, comparison.getSuspect().toExperiment()).stream()
            .flatMap(Observation::streamAccesses)
            .filter(access -> comparison.haveSamePattern(access.getKey(), key))
            .map(StepAccess::getEvent)
            .anyMatch(comparison.getLaboratory()::hasBatchLimit);
  }

  /**
   * Whether a stub names the entity to the job. A stub would name it again in any number of runs,
   * but its service may not.
   */
  private boolean mayConsumeRemoteItem(Observation run, Cell cell) {
    Set<String> ids = comparison.getInputs().collectIds(comparison.findConcreteKey(cell));
    return run.getRun().steps().stream()
        .filter(
            step ->
                step.event().kind() == EventKind.CALL && step.execution() != RunStep.Execution.LIVE)
        .map(RunStep::event)
        .filter(
            call ->
                Collections.disjoint(ids, Tokens.collectWords(call.operation().request().toUtf8())))
        .flatMap(call -> Messages.listResults(call).stream())
        .flatMap(leaf -> Tokens.streamWords(leaf.getName() + " " + leaf.value()))
        .anyMatch(ids::contains);
  }

  /** Whether the job reads and changes keys of a pattern that no actor writes. */
  private boolean consumesState(Observation run) {
    return run.streamAccesses()
        .filter(write -> write.isWrite() && !write.isAddition())
        .filter(
            write ->
                comparison
                    .getSuspect()
                    .streamAccesses()
                    .noneMatch(other -> other.isWrite() && haveSamePattern(other, write)))
        .filter(write -> !isLock(run, write))
        .anyMatch(
            write ->
                run.streamAccesses()
                    .anyMatch(read -> read.getType().isRead() && haveSamePattern(read, write)));
  }

  /** Whether the job claims the key of {@code write}, which is free again in time. */
  private boolean isLock(Observation run, StepAccess write) {
    return run.streamAccesses()
            .filter(access -> access.getKey().equals(write.getKey()))
            .limit(1)
            .allMatch(access -> access.getType() == AccessType.CLAIM)
        && run.getFinalState().entries().stream()
            .filter(entry -> entry.key().equals(write.getKey()))
            .allMatch(new Healing(comparison)::hasShortTtl);
  }

  private boolean haveSamePattern(StepAccess first, StepAccess second) {
    return comparison.haveSamePattern(first.getKey(), second.getKey());
  }
}
