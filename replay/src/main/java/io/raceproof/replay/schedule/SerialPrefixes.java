package io.raceproof.replay.schedule;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.sandbox.testbed.Gate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Derives the runs of a serial order's prefixes from the run of that order. If the first actors
 * have nothing left to do when the next one starts, a run of only those actors would end there. Not
 * thread-safe.
 */
final class SerialPrefixes {
  private final RunContext context;
  private final Schedule schedule;
  private final List<Integer> order;
  private final RunLog log;
  private final List<RunResult> prefixes = new ArrayList<>();
  private boolean capturing;

  SerialPrefixes(RunContext context, Schedule schedule, RunLog log) {
    this.context = context;
    this.log = log;
    this.schedule = schedule;
    order = schedule.actorOrder();
    // In a rerun, a later actor's write can explain an earlier actor's read of a new key.
    capturing =
        context.recordedBuild()
            && schedule.mode() == Schedule.Mode.REFERENCE
            && schedule.segments().isEmpty();
  }

  /** Call it before {@code selected}, one of the available {@code moves}, is performed. */
  void captureBoundary(Move selected, List<Move> moves) throws IOException {
    int actorCount = prefixes.size() + 1;
    if (!capturing || order.indexOf(selected.actor()) < actorCount) {
      return;
    }
    capturing =
        isBoundary(order, actorCount, selected, moves)
            // A pending timeout may expire in a run without the next actor.
            && context.testbed().listGates().stream().noneMatch(Gate.Timer.class::isInstance);
    if (capturing) {
      prefixes.add(createResult(order.subList(0, actorCount)));
    }
  }

  /** Whether {@code selected} starts the next actor, and only later actors can move. */
  static boolean isBoundary(List<Integer> order, int actorCount, Move selected, List<Move> moves) {
    return order.indexOf(selected.actor()) == actorCount
        && moves.stream().allMatch(move -> order.indexOf(move.actor()) >= actorCount);
  }

  /** Lists the prefixes of the finished run whose actors took no later step, shortest first. */
  List<RunResult> listResults() {
    return prefixes.stream()
        .takeWhile(
            prefix ->
                Stream.concat(
                        log.getCompletedSteps().stream().skip(prefix.run().steps().size()),
                        log.listOperations().stream().skip(prefix.operations().size()))
                    .noneMatch(step -> prefix.run().actorOrder().contains(step.actorIndex())))
        .toList();
  }

  private RunResult createResult(List<Integer> actors) throws IOException {
    List<RunStep> completed = log.getCompletedSteps();
    List<Event> events =
        context.seed().resolveAccesses(completed.stream().map(RunStep::event).toList());
    List<RunStep> steps = new ArrayList<>();
    Map<EventId, RunStep> stepsById = new HashMap<>();
    for (int index = 0; index < completed.size(); index++) {
      RunStep step = completed.get(index);
      steps.add(
          new RunStep(step.actorIndex(), step.stepKey(), events.get(index), step.execution()));
      stepsById.put(step.event().getId(), steps.get(index));
    }
    return new RunResult(
        new Run(List.copyOf(actors), List.copyOf(steps), context.stores().snapshotState()),
        log.listOperations().stream()
            .map(step -> stepsById.getOrDefault(step.event().getId(), step))
            .toList(),
        List.of(),
        List.of(),
        null,
        /* blocked= */ false,
        List.of(),
        Feasibility.FEASIBLE,
        ComparedValues.of(context.testbed().listComparisons()),
        List.copyOf(prefixes),
        context.createCheckpoint(schedule));
  }
}
