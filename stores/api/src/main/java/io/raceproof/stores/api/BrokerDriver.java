package io.raceproof.stores.api;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import java.util.Optional;

/** A kind of server that delivers messages. */
public interface BrokerDriver extends ServerDriver {
  /** Whether the consumer of {@code delivery} receives what {@code publish} publishes. */
  default boolean reachesConsumer(Event publish, Event delivery) {
    return MessageLink.shareOrderingKey(publish.messages(), delivery.messages());
  }

  /** Returns the scheduled job that polled for {@code delivery}, unless a loop did. */
  default Optional<String> findConsumerJob(Event delivery) {
    return Optional.empty();
  }

  /** Whether the store sends {@code delivery} to every subscriber, without a poll. */
  default boolean isBroadcast(Event delivery) {
    return false;
  }

  /** Whether {@code publish} returns a message to the head of its queue. */
  default boolean rewindsQueue(Event publish) {
    return false;
  }

  /**
   * Returns {@code delivery} as it would be in the partition of {@code earlier}, if publishers
   * select partitions.
   */
  default Optional<Operation> moveBehind(Operation delivery, Operation earlier) {
    return Optional.empty();
  }

  /** Whether the sends' own arguments select one partition, wherever their records then went. */
  default boolean requestsSameQueue(Operation firstPublish, Operation secondPublish) {
    return false;
  }

  /** Whether the consumer of both deliveries takes {@code first} whenever both messages wait. */
  default boolean hasPriority(Event first, Event second) {
    return false;
  }

  /**
   * Whether the consumers of two deliveries share their messages, as opposed to each getting all of
   * them.
   */
  boolean shareConsumerGroup(Event first, Event second);
}
