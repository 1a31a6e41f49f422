package io.raceproof.stores.api;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A private server that delivers messages. */
public interface PrivateBroker extends PrivateServer {
  /** Whether a consumer's {@code poll} reads the queue that a recorded delivery came from. */
  default boolean canReceive(Operation poll, Event recordedDelivery) {
    return false;
  }

  /** Whether {@code poll} comes from a consumer of the kind that got {@code recordedDelivery}. */
  default boolean isConsumerOf(Operation poll, Event recordedDelivery) {
    return canReceive(poll, recordedDelivery);
  }

  /** Whether {@code poll} would return a message that this run published. */
  default boolean hasMessage(Operation poll, String consumerId) throws IOException {
    return false;
  }

  /**
   * Must precede each release of a consumer's {@code poll}.
   *
   * @param consumerId identifies the polling process for the length of a run
   * @param recordedDelivery the delivery whose messages the poll must return; null for what the run
   *     has published, which may be nothing
   */
  default void preparePoll(Operation poll, String consumerId, @Nullable Event recordedDelivery)
      throws IOException {}

  /** Whether {@code poll} may return {@code message} now. */
  default boolean canDeliver(Operation poll, String consumerId, QueuedMessage message)
      throws IOException {
    return canReceive(poll, message.entry())
        && (message.publish() == null || hasMessage(poll, consumerId));
  }

  /** Sends the message of a recorded broadcast to the subscribers. */
  default void repeatBroadcast(Event delivery) throws IOException {
    throw new UnsupportedOperationException(delivery.operation().protocol() + " has no broadcasts");
  }

  /** As {@link #preparePoll}, for a poll that must return {@code message}. */
  default void prepareDelivery(Operation poll, String consumerId, QueuedMessage message)
      throws IOException {
    preparePoll(poll, consumerId, message.publish() == null ? message.entry() : null);
  }
}
