package io.raceproof.replay.plan;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.finding.SandboxException;
import java.util.Map;
import java.util.Optional;

/**
 * A request that carries an id which an earlier request created and returned, such as the payment
 * of an order.
 *
 * @param predecessor the root entry of that earlier request
 * @param creation the predecessor's write of a record that {@code entry} uses
 * @param responseNames for each field of {@code entry} that holds such an id, its field in the
 *     response
 */
public record FollowUp(
    Event entry, Event predecessor, Event creation, Map<String, String> responseNames) {
  /**
   * Whether {@code entry} carries no id, and instead repeats the predecessor once all actors have
   * ended.
   */
  public boolean isRepetition() {
    return responseNames.isEmpty();
  }

  /**
   * Returns the request that the client sends after {@code answered}, a run's repetition of the
   * predecessor, or nothing if its response lacks an id.
   */
  public Optional<Event> bindIds(Event answered) {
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
      bound =
          HttpFields.replaceField(bound, names.getKey(), id)
              .orElseThrow(
                  () ->
                      new SandboxException(
                          "The sandbox generates another id than production did, and cannot put it into "
                              + names.getKey()
                              + " of "
                              + entry.site().endpoint(),
                          ""));
    }
    return Optional.of(bound);
  }
}
