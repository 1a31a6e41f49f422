package io.raceproof.replay.schedule;

import io.raceproof.protocol.event.Event;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.OutsideOrder;
import io.raceproof.sandbox.testbed.Gate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Applies the plan's outside order to one run. Not thread-safe. */
record OutsideOrderCheck(
    RunContext context,
    Schedule schedule,
    RunLog log,
    Deliveries deliveries,
    BrokenEdges brokenEdges) {
  /** Returns whether the recorded root entry or call {@code input} may start or be answered. */
  Move.Readiness getReadiness(Event input) {
    if (schedule.mode() != Schedule.Mode.SUSPECT) {
      return Move.Readiness.READY;
    }
    List<OutsideOrder.Edge> unmet = new ArrayList<>(context.outsideOrder().listEdges(input));
    unmet.removeIf(edge -> hasPassedGate(edge.output()));
    if (!unmet.isEmpty()) {
      Set<String> waitingKeys = listWaitingCalls();
      unmet.removeIf(
          edge -> waitingKeys.contains(context.counterparts().getStepKey(edge.output())));
    }
    brokenEdges.addUnmet(unmet);
    return unmet.stream()
        .map(edge -> edge.certain() ? Move.Readiness.ORDERED : Move.Readiness.POSSIBLY_ORDERED)
        .max(Comparator.naturalOrder())
        .orElse(Move.Readiness.READY);
  }

  /** Whether the run can only go on by breaking one of several orders that may have been real. */
  static boolean isOrderAmbiguous(List<Move> moves) {
    return moves.stream()
            .allMatch(move -> move.readiness().compareTo(Move.Readiness.POSSIBLY_ORDERED) >= 0)
        && moves.stream()
                .filter(move -> move.readiness() == Move.Readiness.POSSIBLY_ORDERED)
                .map(Move::actor)
                .distinct()
                .count()
            > 1;
  }

  /**
   * Whether production is known to have ordered every conflict as this run did. Such a run is
   * feasible, whatever the clocks leave in doubt.
   */
  boolean repeatsProduction() {
    return context.counterparts().isRecordedOrder(log.getCompletedSteps());
  }

  /** Whether the finished run kept the order. */
  boolean isFeasible() {
    Set<String> waitingKeys = listWaitingCalls();
    return brokenEdges.listOutputs().stream()
        .noneMatch(
            output ->
                hasPassedGate(output)
                    || waitingKeys.contains(context.counterparts().getStepKey(output)));
  }

  private boolean hasPassedGate(Event output) {
    return log.hasPerformed(context.counterparts().getStepKey(output))
        || (Events.isDelivery(output) && deliveries.hasStarted(output));
  }

  /** Returns step keys. A call has gone out as soon as it waits at its gate. */
  private Set<String> listWaitingCalls() {
    return log.peekKeys(
        context.testbed().listGates().stream()
            .filter(Gate.Call.class::isInstance)
            .map(gate -> ((Gate.Call) gate).event())
            .toList());
  }
}
