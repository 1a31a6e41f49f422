package io.raceproof.replay.plan;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Event;
import io.raceproof.replay.run.Experiment;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What a replay runs.
 *
 * @param eventsByActor each actor's recorded events, and last those that belong to no actor
 * @param issueOrder as in {@link Experiment#issueOrder()}
 */
public record ReplayPlan(
    Recording recording,
    Declarations declarations,
    ActorSet actors,
    List<List<Event>> eventsByActor,
    LiveSet liveSet,
    List<Integer> issueOrder) {
  public List<Integer> listActors() {
    return IntStream.range(0, actors.size()).boxed().toList();
  }

  /** Returns the actor that publishes the message whose delivery starts {@code actor}. */
  public Optional<Integer> findPublisher(int actor) {
    return actors instanceof ActorSet.Traces
        ? recording
            .findPublish(actors.roots().get(actor))
            .flatMap(
                publish ->
                    listActors().stream()
                        .filter(other -> eventsByActor.get(other).contains(publish))
                        .findFirst())
        : Optional.empty();
  }
}
