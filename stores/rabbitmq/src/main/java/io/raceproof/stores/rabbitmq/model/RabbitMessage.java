package io.raceproof.stores.rabbitmq.model;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.Hashing;

/**
 * One AMQP 0-9-1 message.
 *
 * @param properties the payload of its content header frame
 */
public record RabbitMessage(String exchange, String routingKey, Bytes properties, Bytes body) {
  public static final RabbitMessage NONE = new RabbitMessage("", "", Bytes.EMPTY, Bytes.EMPTY);

  /** Returns a hash that is equal for messages that reach the same queues. */
  public long hashRoute() {
    return Hashing.combineHashes(Hashing.hashText(exchange), Hashing.hashText(routingKey));
  }
}
