package io.raceproof.replay.plan;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.stores.api.StoreDrivers;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** What a recording shows of the order in which consumers take their messages. */
record Consumers(Recording recording) {
  /** No process starts, and no consumer group rebalances, in less time. */
  private static final long MIN_HANDOVER_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

  /** Whether the consumer of both deliveries takes {@code first} whenever both messages wait. */
  boolean hasPriority(Event first, Event second) {
    return Events.isDelivery(second)
        && first.operation().protocol() == second.operation().protocol()
        && StoreDrivers.getBrokerDriver(first).hasPriority(first, second);
  }

  /**
   * Whether the process of {@code delivery} may have replaced the one whose handler caused {@code
   * output}, as after a restart, a rebalance or a change of a queue's single active consumer. The
   * sandbox would run both at once, so only the recorded times keep them apart.
   */
  boolean mayFollowHandover(Event output, Event delivery) {
    return Events.isDelivery(delivery)
        && recording
            .findRoot(output)
            .filter(
                earlier ->
                    Events.isDelivery(earlier)
                        && mayReplace(earlier, delivery)
                        && !earlier.origin().equals(delivery.origin())
                        && !Events.shareMessage(earlier, delivery)
                        && (Events.shareQueue(earlier, delivery) || wasDelayed(delivery, earlier))
                        && !consumeTogether(earlier.origin(), delivery.origin()))
            .isPresent();
  }

  private static boolean mayReplace(Event earlier, Event delivery) {
    return earlier.origin().service().equals(delivery.origin().service())
        || (earlier.operation().protocol() == delivery.operation().protocol()
            && StoreDrivers.getBrokerDriver(earlier).shareConsumerGroup(earlier, delivery));
  }

  /**
   * Whether the message of {@code delivery} still waited long after {@code earlier} was handled.
   */
  private boolean wasDelayed(Event delivery, Event earlier) {
    long availableMicros =
        Math.max(
            findEndMicros(earlier),
            recording
                .findPublish(delivery)
                .map(Event::position)
                .map(Position::endMicros)
                .orElse(0L));
    return delivery.position().startMicros() - availableMicros >= MIN_HANDOVER_MICROS;
  }

  /** Whether the recording shows the two processes handling messages at the same time. */
  private boolean consumeTogether(Origin first, Origin second) {
    return listDeliveries(first).stream()
        .anyMatch(
            own ->
                listDeliveries(second).stream()
                    .anyMatch(other -> startsBeforeEnd(own, other) && startsBeforeEnd(other, own)));
  }

  private boolean startsBeforeEnd(Event delivery, Event other) {
    return Events.isCertainlyBefore(
        delivery.position().startMicros(), delivery, findEndMicros(other), other);
  }

  /** A delivery's entry may last until the next poll, so its last command counts. */
  private long findEndMicros(Event delivery) {
    return recording.getTrace(delivery.position().traceId()).events().stream()
        .filter(event -> event.kind() == EventKind.COMMAND && !event.accesses().isEmpty())
        .mapToLong(command -> command.position().startMicros())
        .reduce(delivery.position().startMicros(), Math::max);
  }

  private List<Event> listDeliveries(Origin origin) {
    return recording
        .streamEvents()
        .filter(event -> Events.isDelivery(event) && event.origin().equals(origin))
        .toList();
  }
}
