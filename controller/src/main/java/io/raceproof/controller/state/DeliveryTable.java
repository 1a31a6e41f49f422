package io.raceproof.controller.state;

import io.raceproof.protocol.cluster.Delivery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** The last {@link Delivery} by finding id and by the hash of a receiver's URL. */
@Stored
public final class DeliveryTable {
  private final SortedMap<String, SortedMap<Long, Delivery>> deliveries = new TreeMap<>();

  public Map<Long, Delivery> getDeliveries(String findingId) {
    return Collections.unmodifiableMap(
        deliveries.getOrDefault(findingId, Collections.emptySortedMap()));
  }

  /** Returns the commands that add these deliveries to another table. */
  public List<StateCommand> listInsertions() {
    List<StateCommand> commands = new ArrayList<>();
    deliveries.forEach(
        (findingId, byUrl) ->
            byUrl.forEach(
                (urlHash, delivery) ->
                    commands.add(
                        new StateCommand.ReplaceDelivery(findingId, urlHash, null, delivery))));
    return commands;
  }

  public void replaceDelivery(StateCommand.ReplaceDelivery command) {
    SortedMap<Long, Delivery> byUrl =
        deliveries.computeIfAbsent(command.findingId(), unused -> new TreeMap<>());
    if (Objects.equals(byUrl.get(command.urlHash()), command.expected())) {
      byUrl.compute(command.urlHash(), (urlHash, previous) -> command.replacement());
    }
    if (byUrl.isEmpty()) {
      deliveries.remove(command.findingId());
    }
  }

  void removeFinding(String findingId) {
    deliveries.remove(findingId);
  }
}
