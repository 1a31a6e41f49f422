package io.raceproof.replay.plan;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.run.RunStep;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The requests, deliveries, job runs or branches that a replay interleaves. */
public sealed interface ActorSet {
  /** Returns the recorded entries that start the actors. */
  List<Event> roots();

  /** Returns the later requests of the actors' clients. */
  default List<FollowUp> followUps() {
    return List.of();
  }

  /** Returns the roots and the follow-up requests. */
  default List<Event> listEntries() {
    return Stream.concat(roots().stream(), followUps().stream().map(FollowUp::entry)).toList();
  }

  int size();

  /** Returns the actor that starts {@code roots().get(rootIndex)}. */
  int getRootActor(int rootIndex);

  /**
   * Returns the actor of the step at {@code label} in the trace of {@code roots().get(rootIndex)}.
   */
  int findActor(int rootIndex, Label label);

  /**
   * Each actor is a workflow: a trace, the deliveries that it causes and its follow-up requests.
   */
  record Traces(List<Event> roots, List<FollowUp> followUps) implements ActorSet {
    public Traces(List<Event> roots) {
      this(roots, List.of());
    }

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
   * Concurrent parts of one trace. The first actor is {@code branch}. The second is what the trace
   * does concurrently after forking it, apart from the {@code siblings}.
   */
  record Branches(Event root, StepPath branch, List<Sibling> siblings) implements ActorSet {
    /**
     * A further parallel branch that uses the actors' keys.
     *
     * @param actor 2 or more, or {@link RunStep#SHARED_ACTOR}
     * @param deferred whether it runs after the actors in every run, and not before them
     */
    public record Sibling(StepPath path, int actor, boolean deferred) {}

    /**
     * Returns the actors of a run that takes {@code step}, which production did not, as to fill a
     * cache.
     */
    public Branches withExtraStep(Event step) {
      return step.position().traceId() != root.position().traceId()
          ? this
          : new Branches(
              root,
              shiftBranch(branch, step.getPath()),
              siblings.stream()
                  .map(
                      each ->
                          new Sibling(
                              shiftBranch(each.path, step.getPath()), each.actor, each.deferred))
                  .toList());
    }

    private static StepPath shiftBranch(StepPath branch, StepPath extraStep) {
      int stepIndex = extraStep.depth() - 1;
      if (!branch.isInside(extraStep.getPrefix(stepIndex))
          || extraStep.getStep(stepIndex) > branch.getStep(stepIndex)
          || branch.getStep(stepIndex) == StepPath.DETACHED_STEP) {
        return branch;
      }
      return StepPath.of(
          IntStream.range(0, branch.depth())
              .map(index -> branch.getStep(index) + (index == stepIndex ? 1 : 0))
              .toArray());
    }

    public boolean isDeferred(Event step) {
      return step.position().traceId() == root.position().traceId()
          && siblings.stream()
              .anyMatch(each -> each.deferred && step.getPath().isInside(each.path));
    }

    @Override
    public List<Event> roots() {
      return List.of(root);
    }

    @Override
    public int size() {
      return siblings.stream().mapToInt(Sibling::actor).reduce(1, Math::max) + 1;
    }

    @Override
    public int getRootActor(int rootIndex) {
      return RunStep.SHARED_ACTOR;
    }

    @Override
    public int findActor(int rootIndex, Label label) {
      for (Sibling sibling : siblings) {
        if (label.path().isInside(sibling.path)) {
          return sibling.actor;
        }
        if (label.path().equals(sibling.path)) {
          return RunStep.SHARED_ACTOR;
        }
      }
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
