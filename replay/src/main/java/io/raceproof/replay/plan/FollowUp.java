package io.raceproof.replay.plan;

import io.raceproof.protocol.event.Event;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A request that carries an id under which an earlier request created a record, such as the payment
 * of an order.
 *
 * @param predecessor the root entry of that earlier request
 * @param creation the predecessor's write of a record that {@code entry} uses
 * @param responseNames for each field of {@code entry} that holds such an id, its field in the
 *     response
 * @param chosenNames the fields of {@code entry} that hold an id which the client chose, and also
 *     sent with the predecessor
 */
public record FollowUp(
    Event entry,
    Event predecessor,
    Event creation,
    Map<String, String> responseNames,
    Set<String> chosenNames) {
  public FollowUp(
      Event entry, Event predecessor, Event creation, Map<String, String> responseNames) {
    this(entry, predecessor, creation, responseNames, Set.of());
  }

  /** Lists the fields of {@code entry} that hold the workflow's ids. */
  public List<String> listIdNames() {
    return Stream.concat(responseNames.keySet().stream(), chosenNames.stream()).toList();
  }

  /**
   * Whether {@code entry} carries no id, and instead repeats the predecessor once all actors have
   * ended.
   */
  public boolean isRepetition() {
    return listIdNames().isEmpty();
  }

  /**
   * Returns the request that the client sends after {@code answered}, a run's repetition of the
   * predecessor, or nothing if its response lacks an id.
   */
  public Optional<Event> bindIds(Event answered) {
    if (isRepetition()) {
      return Optional.of(entry);
    }
    if (!Events.isHttpExchange(answered)) {
      return Optional.empty();
    }
    Map<String, String> response = HttpFields.parseResponse(answered);
    Event bound = entry;
    for (Map.Entry<String, String> names : responseNames.entrySet()) {
      String id = response.get(names.getValue());
      if (id == null) {
        return Optional.empty();
      }
      bound = HttpFields.replaceId(bound, names.getKey(), id);
    }
    return Optional.of(bound);
  }
}
