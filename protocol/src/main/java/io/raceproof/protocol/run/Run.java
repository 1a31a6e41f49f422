package io.raceproof.protocol.run;

import io.raceproof.protocol.event.Event;
import java.util.List;
import java.util.stream.Stream;

/**
 * One execution of some actors from the common seed, until their asynchronous work ended.
 *
 * @param actorOrder the actors that ran, in starting order
 * @param steps every entry, call, command and consumed-values event, in order of completion
 */
public record Run(List<Integer> actorOrder, List<RunStep> steps, StoreState finalState) {
  public Stream<Event> streamEvents() {
    return steps.stream().map(RunStep::event);
  }
}
