package io.raceproof.replay.schedule;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.CarriedId;
import io.raceproof.replay.plan.FollowUp;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Starts the requests and job runs of one run, as their clients would. Not thread-safe. */
final class EntryMoves {
  private final OutsideOrderCheck order;
  private final RunContext context;
  private final Map<Integer, Event> unstartedRoots = new LinkedHashMap<>();
  private final List<FollowUp> unstartedFollowUps;
  private final List<Event> startedFollowUps = new ArrayList<>();

  EntryMoves(OutsideOrderCheck order) {
    this.order = order;
    context = order.context();
    unstartedFollowUps = new ArrayList<>(context.plan().actors().followUps());
  }

  void addRoot(int actor, Event root) {
    unstartedRoots.put(actor, root);
  }

  int countUnstartedRoots() {
    return unstartedRoots.size();
  }

  List<Event> getStartedFollowUps() {
    return startedFollowUps;
  }

  List<Move> listMoves() {
    List<Move> moves = new ArrayList<>();
    unstartedRoots.forEach(
        (actor, root) ->
            moves.add(
                new Move(
                    actor,
                    order.getReadiness(root),
                    () -> {
                      unstartedRoots.remove(actor);
                      order.log().markStarted(actor);
                      context.testbed().injectEntry(bindCarriedId(actor, root));
                    })));
    unstartedFollowUps.forEach(followUp -> findStart(followUp).ifPresent(moves::add));
    return moves;
  }

  private Event bindCarriedId(int actor, Event root) {
    return CarriedId.find(context.plan(), actor)
        .flatMap(
            carried -> {
              String stepKey = context.counterparts().getStepKey(carried.allocation());
              return order.log().getCompletedSteps().stream()
                  .filter(step -> step.stepKey().equals(stepKey))
                  .findFirst()
                  .map(step -> carried.bindId(root, step.event()));
            })
        .orElse(root);
  }

  /** A client whose first request was refused has no id, and sends nothing. */
  private Optional<Move> findStart(FollowUp followUp) {
    RunLog log = order.log();
    int actor = log.findActor(followUp.predecessor());
    Move.Readiness readiness =
        Collections.max(
            List.of(
                followUp.isRepetition() ? Move.Readiness.DEFERRED : Move.Readiness.SLEEPING,
                order.getReadiness(followUp.entry())));
    return log.getCompletedSteps().stream()
        .map(RunStep::event)
        .filter(event -> event.getId().equals(followUp.predecessor().getId()))
        .findFirst()
        .filter(
            answered -> log.hasPerformed(context.counterparts().getStepKey(followUp.creation())))
        .flatMap(followUp::bindIds)
        .map(
            entry ->
                new Move(
                    actor,
                    readiness,
                    () -> {
                      unstartedFollowUps.remove(followUp);
                      startedFollowUps.add(entry);
                      log.assignTrace(entry.position().traceId(), actor);
                      context.testbed().injectEntry(entry);
                    }));
  }
}
