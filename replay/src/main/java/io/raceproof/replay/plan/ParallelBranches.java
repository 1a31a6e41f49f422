package io.raceproof.replay.plan;

import io.raceproof.analysis.trace.TraceOrder;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Divides the trace of a witness's two accesses into actors.
 *
 * @param earlier the conflicting event that comes first in path order
 */
record ParallelBranches(Trace trace, Witness witness, Event earlier, Event later) {
  /** Four actors have 64 serial orders of their subsets. */
  private static final int MAX_ACTOR_COUNT = 4;

  boolean isConcurrent() {
    return areConcurrent(earlier, later);
  }

  /**
   * Returns the two conflicting branches. With {@code withOverlapping}, the branches whose accesses
   * overlapped theirs are actors too. Every other branch stays on the side of them on which it
   * ended in production.
   */
  ActorSet.Branches createActors(Event root, boolean withOverlapping) {
    Map<StepPath, List<Event>> conflictsByBranch = new TreeMap<>();
    for (Event event : trace.events()) {
      int depth = Math.max(findDivergence(event, earlier), findDivergence(event, later));
      if (depth < event.getPath().depth()
          && event.accesses().stream()
              .anyMatch(access -> access.resource().hashKey() == witness.keyHash())
          && areConcurrent(event, earlier)
          && areConcurrent(event, later)) {
        conflictsByBranch
            .computeIfAbsent(event.getPath().getPrefix(depth), path -> new ArrayList<>())
            .add(event);
      }
    }
    List<ActorSet.Branches.Sibling> siblings = new ArrayList<>();
    int actorCount = 2;
    for (Map.Entry<StepPath, List<Event>> branch : conflictsByBranch.entrySet()) {
      List<Event> events = branch.getValue();
      boolean ended =
          events.stream().allMatch(event -> event.position().endMicros() < witness.startMicros());
      boolean started =
          events.stream().anyMatch(event -> event.position().startMicros() < witness.endMicros());
      siblings.add(
          withOverlapping && started && !ended && actorCount < MAX_ACTOR_COUNT
              ? new ActorSet.Branches.Sibling(branch.getKey(), actorCount++, false)
              : new ActorSet.Branches.Sibling(branch.getKey(), RunStep.SHARED_ACTOR, !ended));
    }
    int branchDepth =
        later
            .position()
            .label()
            .findUnjoinedBranch(earlier.getPath())
            .map(StepPath::depth)
            .orElse(0);
    return new ActorSet.Branches(
        root,
        earlier.getPath().getPrefix(Math.max(findDivergence(earlier, later), branchDepth)),
        siblings);
  }

  /**
   * Returns the length of the shortest prefix of the path of {@code event} that does not contain
   * {@code other}.
   */
  private static int findDivergence(Event event, Event other) {
    return (int)
        IntStream.range(0, event.getPath().depth())
            .takeWhile(depth -> other.getPath().isInside(event.getPath().getPrefix(depth)))
            .count();
  }

  private boolean areConcurrent(Event first, Event second) {
    TraceOrder order = new TraceOrder(trace);
    Label label = first.position().label();
    Label other = second.position().label();
    return !label.equals(other) && !order.precedes(label, other) && !order.precedes(other, label);
  }
}
