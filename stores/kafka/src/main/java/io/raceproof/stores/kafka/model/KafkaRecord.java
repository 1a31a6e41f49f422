package io.raceproof.stores.kafka.model;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.MessageLink;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One serialized Kafka record.
 *
 * @param value null for a tombstone
 */
public record KafkaRecord(
    String topic,
    Position position,
    @Nullable Bytes key,
    @Nullable Bytes value,
    List<Header> headers) {
  /** A partition, offset or timestamp that no broker has assigned. */
  public static final int UNASSIGNED = -1;

  public KafkaRecord withPosition(Position replacement) {
    return new KafkaRecord(topic, replacement, key, value, headers);
  }

  /**
   * Returns the link that the record's producer and consumers compute alike. They may bootstrap
   * from different addresses, so the timestamp, not the address, distinguishes clusters. Records
   * without a partition are ordered by key.
   */
  public MessageLink toLink() {
    long topicHash = Hashing.hashText(topic);
    long orderingKey = 0;
    if (position.partition != UNASSIGNED) {
      orderingKey = Hashing.combineHashes(topicHash, position.partition);
    } else if (key != null) {
      orderingKey = Hashing.combineHashes(topicHash, Hashing.hashBytes(key.unwrap()));
    }
    return new MessageLink(
        Hashing.combineHashes(
            Hashing.combineHashes(orderingKey, position.offset), position.timestampMillis),
        orderingKey);
  }

  /** Where and when a record was stored. Any component may be {@link #UNASSIGNED}. */
  public record Position(int partition, long offset, long timestampMillis) {}

  public record Header(String name, @Nullable Bytes value) {}
}
