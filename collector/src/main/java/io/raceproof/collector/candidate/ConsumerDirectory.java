package io.raceproof.collector.candidate;

import io.raceproof.protocol.cluster.ServicePatterns;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.DestinationIds;
import io.raceproof.protocol.event.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** The services that the roster knows to consume each queue, topic or route. Thread-safe. */
public final class ConsumerDirectory {
  private volatile Map<Long, SortedSet<String>> servicesByDestination = Map.of();

  public void setConsumers(List<ServicePatterns> consumers) {
    Map<Long, SortedSet<String>> services = new HashMap<>();
    for (ServicePatterns consumer : consumers) {
      for (long id : consumer.patternIds()) {
        services.computeIfAbsent(id, unused -> new TreeSet<>()).add(consumer.service());
      }
    }
    servicesByDestination = services;
  }

  /**
   * Finds a service that has yet to handle the message of {@code link}. Each consumer of a broker's
   * destination gets it, but those of a Redis key may compete for it.
   *
   * @param servedServices the services that have had a delivery of the message
   */
  Optional<String> findPendingConsumer(TraceClosure.Link link, Set<String> servedServices) {
    Event publish = link.event();
    if (link.isDelivery()
        || publish.operation().completion() != Completion.REPLIED
        || (link.resolved() && !publish.operation().protocol().isBroker())) {
      return Optional.empty();
    }
    Map<Long, SortedSet<String>> services = servicesByDestination;
    return listDestinations(link).stream()
        .flatMap(id -> services.getOrDefault(id, new TreeSet<>()).stream())
        .filter(service -> !link.resolved() || !servedServices.contains(service))
        .findFirst();
  }

  /**
   * A Redis transaction may publish to several keys, and a channel has no access. The link of an
   * ordered message names its own.
   */
  private static List<Long> listDestinations(TraceClosure.Link publish) {
    List<String> keys =
        publish.event().accesses().stream().map(access -> access.resource().key()).toList();
    List<String> own =
        keys.stream()
            .filter(key -> Hashing.hashBytes(Bytes.ofUtf8(key).unwrap()) == publish.orderingKey())
            .toList();
    return keys.isEmpty()
        ? List.of(DestinationIds.fromHash(publish.orderingKey()))
        : (own.isEmpty() ? keys : own).stream().map(DestinationIds::hashDestination).toList();
  }
}
