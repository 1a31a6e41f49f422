package io.raceproof.replay.schedule;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.gate.SideEffect;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.stores.api.Checkpoint;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A finished run.
 *
 * @param operations the run's commands and calls, in order of release
 * @param statesAfterSteps empty unless requested
 * @param sideEffects what the run did besides its steps; empty for a prefix
 * @param doubt why a harm in this run would prove nothing; null if it would
 * @param blocked whether an actor waited for another outside any gate, as for a monitor or a
 *     server's only thread
 * @param prefixes for a serial order without a doubt, the runs of its first actors that {@link
 *     SerialPrefixes} could derive
 * @param checkpoint restores the final state; null for an experiment, whose subject has its own
 */
public record RunResult(
    Run run,
    List<RunStep> operations,
    List<StoreState> statesAfterSteps,
    List<SideEffect> sideEffects,
    Verdict.@Nullable Inconclusive doubt,
    boolean blocked,
    List<OrderWait> orderWaits,
    Feasibility feasibility,
    ComparedValues comparedValues,
    List<RunResult> prefixes,
    @Nullable Checkpoint checkpoint) {
  /** Whether this run is evidence. An uncertain one can show that a schedule does no harm. */
  public boolean feasible() {
    return feasibility != Feasibility.INFEASIBLE;
  }

  /** Whether one of this run's prefixes has the actors and operations of {@code shorter}. */
  public boolean startsWith(RunResult shorter) {
    return prefixes.stream()
        .anyMatch(
            prefix ->
                prefix.run.actorOrder().equals(shorter.run.actorOrder())
                    && prefix.listOperationKeys().equals(shorter.listOperationKeys()));
  }

  /** Whether the recorded entry {@code root} has a response that this run did not give. */
  public boolean isUnanswered(Event root) {
    return RunLog.isUnanswered(root, run.steps());
  }

  public List<String> listOperationKeys() {
    return operations.stream().map(RunStep::stepKey).toList();
  }

  /** Whether this run of two actors is equivalent to a serial order. */
  public boolean isSerialPair() {
    return new Interleaving(Footprint.listAll(this), 2, Set.of()).hasIndependentActor();
  }

  /**
   * Whether {@code actor} has at most one command that does more than add to a counter or a log.
   */
  public boolean isAtomic(int actor) {
    return operations.stream()
            .filter(step -> step.actorIndex() == actor)
            .filter(
                step ->
                    step.event().accesses().stream()
                        .anyMatch(
                            access ->
                                access.type() != AccessType.APPEND
                                    && access.type() != AccessType.INCREMENT))
            .count()
        <= 1;
  }
}
