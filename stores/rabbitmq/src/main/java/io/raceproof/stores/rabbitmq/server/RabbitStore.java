package io.raceproof.stores.rabbitmq.server;

import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.stores.api.InMemoryBroker;
import io.raceproof.stores.api.QueuedMessage;
import io.raceproof.stores.rabbitmq.model.RabbitOperation;
import org.jspecify.annotations.Nullable;

/**
 * The queues of one run. The recording, not a table of bindings, says which queues a message
 * reaches. Thread-safe.
 */
final class RabbitStore extends InMemoryBroker {

  @Override
  public @Nullable Operation executeOperation(Operation pending) {
    RabbitOperation operation = RabbitOperation.fromOperation(pending);
    if (operation.type() == RabbitOperation.Type.PUBLISH) {
      appendMessage(operation.toResource(), operation.message().body());
    }
    return operation.type() == RabbitOperation.Type.POLL
        ? takeDelivery(operation.channelId())
        : null;
  }

  @Override
  public boolean isConsumerOf(Operation poll, Event recordedDelivery) {
    return RabbitOperation.fromOperation(poll)
        .queues()
        .containsAll(RabbitOperation.fromOperation(recordedDelivery.operation()).queues());
  }

  @Override
  public boolean canDeliver(Operation poll, String processId, QueuedMessage message) {
    RabbitOperation channel = RabbitOperation.fromOperation(poll);
    RabbitOperation recorded = RabbitOperation.fromOperation(message.entry().operation());
    return isConsumerOf(poll, message.entry())
        && canActAs(channel.channelId(), recorded.channelId());
  }

  @Override
  public void prepareDelivery(Operation poll, String processId, QueuedMessage message) {
    RabbitOperation delivery = RabbitOperation.fromOperation(message.entry().operation());
    if (message.publish() != null) {
      RabbitOperation publish = RabbitOperation.fromOperation(message.publish().operation());
      RabbitOperation.Type type =
          publish.type() == RabbitOperation.Type.REQUEUE
              ? RabbitOperation.Type.REDELIVERY
              : RabbitOperation.Type.DELIVERY;
      delivery =
          new RabbitOperation(type, delivery.channelId(), delivery.queues(), publish.message());
    }
    putDelivery(
        RabbitOperation.fromOperation(poll).channelId(),
        delivery.channelId(),
        delivery.toOperation(Completion.PENDING));
  }
}
