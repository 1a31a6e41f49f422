package io.raceproof.protocol.event;

import java.util.List;

/**
 * Joins a publish to its deliveries without altering the message.
 *
 * @param messageId hash of the queue and the entry id, offset or content, equal on both sides
 * @param orderingKey equal for messages that the broker hands out in publish order; 0 for none
 */
public record MessageLink(long messageId, long orderingKey) {
  /**
   * Whether the broker hands out a message of {@code first} and one of {@code second} in publish
   * order.
   */
  public static boolean shareOrderingKey(List<MessageLink> first, List<MessageLink> second) {
    return first.stream()
        .anyMatch(
            link ->
                link.orderingKey != 0
                    && second.stream().anyMatch(other -> other.orderingKey == link.orderingKey));
  }
}
