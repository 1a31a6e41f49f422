package io.raceproof.stores.kafka.model;

/**
 * One {@code KafkaConsumer} object.
 *
 * @param id random, and constant for the object's lifetime
 * @param group the key pattern of {@code group.id}, which is equal in every process even if the id
 *     is generated
 * @param topicRegex matches the topics that a poll reads; empty in other operations
 */
public record ConsumerIdentity(long id, String group, String topicRegex) {
  /** The identity in a producer's operation. */
  public static final ConsumerIdentity NONE = new ConsumerIdentity(0, "", "");
}
