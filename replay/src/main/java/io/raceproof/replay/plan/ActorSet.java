package io.raceproof.replay.plan;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.run.RunStep;
import java.util.List;
import java.util.stream.IntStream;

/** The requests, deliveries, job runs or branches that a replay interleaves. */
public sealed interface ActorSet {
  /** Returns the recorded entries that start the actors. */
  List<Event> roots();

  int size();

  /** Returns the actor that starts {@code roots().get(rootIndex)}. */
  int getRootActor(int rootIndex);

  /**
   * Returns the actor of the step at {@code label} in the trace of {@code roots().get(rootIndex)}.
   */
  int findActor(int rootIndex, Label label);

  /** Each actor is a whole trace, with the deliveries that it causes. */
  record Traces(List<Event> roots) implements ActorSet {
    @Override
    public int size() {
      return roots.size();
    }

    @Override
    public int getRootActor(int rootIndex) {
      return rootIndex;
    }

    @Override
    public int findActor(int rootIndex, Label label) {
      return rootIndex;
    }
  }

  /**
   * The first actor is {@code branch}, and the second is all that the trace does concurrently after
   * forking it.
   */
  record Branches(Event root, StepPath branch) implements ActorSet {
    /**
     * Returns the actors of a run that takes {@code step}, which production did not, as to fill a
     * cache.
     */
    public Branches withExtraStep(Event step) {
      StepPath path = step.getPath();
      int stepIndex = path.depth() - 1;
      if (step.position().traceId() != root.position().traceId()
          || !branch.isInside(path.getPrefix(stepIndex))
          || path.getStep(stepIndex) > branch.getStep(stepIndex)
          || branch.getStep(stepIndex) == StepPath.DETACHED_STEP) {
        return this;
      }
      return new Branches(
          root,
          StepPath.of(
              IntStream.range(0, branch.depth())
                  .map(index -> branch.getStep(index) + (index == stepIndex ? 1 : 0))
                  .toArray()));
    }

    @Override
    public List<Event> roots() {
      return List.of(root);
    }

    @Override
    public int size() {
      return 2;
    }

    @Override
    public int getRootActor(int rootIndex) {
      return RunStep.SHARED_ACTOR;
    }

    @Override
    public int findActor(int rootIndex, Label label) {
      if (label.path().isInside(branch)) {
        return 0;
      }
      boolean concurrent =
          label.path().compareTo(branch) > 0
              && label.findUnjoinedBranch(branch.appendStep(0)).isPresent();
      return concurrent ? 1 : RunStep.SHARED_ACTOR;
    }
  }
}
