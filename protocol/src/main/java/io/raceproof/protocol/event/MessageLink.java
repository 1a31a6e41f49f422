package io.raceproof.protocol.event;

/**
 * Joins a publish to its deliveries without altering the message.
 *
 * @param messageId hash of the queue and the entry id, offset or content, equal on both sides
 * @param orderingKey equal for messages that the broker hands out in publish order; 0 for none
 */
public record MessageLink(long messageId, long orderingKey) {}
