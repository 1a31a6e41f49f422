package io.raceproof.replay.plan;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An id in the contested key that a store allocated to one actor, and that another actor's request
 * carries. A private store allocates another id, and the actors conflict only if the request
 * carries that one.
 *
 * @param owner the actor of {@code allocation}
 */
public record CarriedId(int owner, Event allocation, String id) {
  /** Finds such an id in the request of {@code actor}. */
  public static Optional<CarriedId> find(ReplayPlan plan, int actor) {
    if (!(plan.actors() instanceof ActorSet.Traces)
        || !Events.isHttpExchange(plan.actors().roots().get(actor))) {
      return Optional.empty();
    }
    Event root = plan.actors().roots().get(actor);
    return plan.listActors().stream()
        .filter(owner -> owner != actor)
        .flatMap(owner -> streamAllocations(plan, owner))
        .filter(
            carried ->
                OutsideCauses.collectKeyWords(plan).contains(carried.id)
                    && !carried.listFieldNames(root).isEmpty()
                    && !Events.isCertainlyBefore(
                        root.position().startMicros(),
                        root,
                        carried.allocation.position().startMicros(),
                        carried.allocation)
                    && !OutsideCauses.hasWord(plan.actors().roots().get(carried.owner), carried.id))
        .findFirst();
  }

  private static Stream<CarriedId> streamAllocations(ReplayPlan plan, int owner) {
    return plan.eventsByActor().get(owner).stream()
        .filter(event -> event.kind() == EventKind.COMMAND)
        .flatMap(
            event ->
                Events.listAllocatedIds(event).stream().map(id -> new CarriedId(owner, event, id)));
  }

  /**
   * Returns {@code root} with the id of {@code repetition}, a run's repetition of the allocation.
   */
  public Event bindId(Event root, Event repetition) {
    int index = Events.listAllocatedIds(allocation).indexOf(id);
    List<String> ids = Events.listAllocatedIds(repetition);
    Event bound = root;
    for (String name : index < ids.size() ? listFieldNames(root) : List.<String>of()) {
      bound = HttpFields.replaceId(bound, name, ids.get(index));
    }
    return bound;
  }

  /** A small id may equal an amount. So of several fields, only a path segment or an id counts. */
  private List<String> listFieldNames(Event root) {
    List<String> names =
        HttpFields.parseRequest(root).entrySet().stream()
            .filter(field -> field.getValue().equals(id))
            .map(Map.Entry::getKey)
            .toList();
    List<String> idNames =
        names.stream()
            .filter(name -> name.startsWith("/") || OutsideCauses.ID_FIELD.matcher(name).matches())
            .toList();
    return idNames.isEmpty() ? names : idNames;
  }
}
