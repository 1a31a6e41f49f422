package io.raceproof.stores.kafka.server;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.stores.api.InMemoryBroker;
import io.raceproof.stores.api.QueuedMessage;
import io.raceproof.stores.kafka.model.ConsumerIdentity;
import io.raceproof.stores.kafka.model.KafkaOperation;
import io.raceproof.stores.kafka.model.KafkaRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The topics and consumer groups of one run, in memory. The scheduler keeps each partition's
 * records in order; this class decides which consumer may take one. Thread-safe.
 *
 * <ul>
 *   <li>In a group, a partition belongs to the consumer that took its last record until that
 *       consumer polls again.
 *   <li>After a seek, a partition delivers the repeated record before any other.
 * </ul>
 */
final class KafkaStore extends InMemoryBroker {
  private final Map<GroupPartition, Long> owners = new HashMap<>();
  private final Map<GroupPartition, Long> nextOffsets = new HashMap<>();
  private final List<GroupPartition> pendingSeeks = new ArrayList<>();

  /**
   * Consumers without a group do not exclude each other, so {@code consumerId} is 0 for all others.
   */
  private record GroupPartition(String group, long consumerId, String topic, int partition) {
    static GroupPartition of(ConsumerIdentity consumer, KafkaRecord record) {
      return new GroupPartition(
          consumer.group(),
          consumer.group().isEmpty() ? consumer.id() : 0,
          record.topic(),
          record.position().partition());
    }
  }

  @Override
  public synchronized void resetStores() {
    super.resetStores();
    owners.clear();
    nextOffsets.clear();
    pendingSeeks.clear();
  }

  @Override
  public synchronized @Nullable Operation executeOperation(Operation pending) {
    KafkaOperation operation = KafkaOperation.fromOperation(pending);
    if (operation.type() == KafkaOperation.Type.POLL) {
      return answerPoll(operation.consumer());
    }
    KafkaRecord record = operation.records().get(0);
    if (operation.type() == KafkaOperation.Type.SEEK) {
      pendingSeeks.add(GroupPartition.of(operation.consumer(), record));
    } else {
      appendMessage(
          KafkaOperation.createResource(record.topic()),
          Objects.requireNonNullElse(record.value(), Bytes.EMPTY));
    }
    return null;
  }

  @Override
  public boolean isConsumerOf(Operation poll, Event recordedDelivery) {
    return KafkaOperation.fromOperation(poll)
        .consumer()
        .group()
        .equals(KafkaOperation.fromOperation(recordedDelivery.operation()).consumer().group());
  }

  @Override
  public synchronized boolean canDeliver(Operation poll, String processId, QueuedMessage message) {
    ConsumerIdentity consumer = KafkaOperation.fromOperation(poll).consumer();
    ConsumerIdentity recorded =
        KafkaOperation.fromOperation(message.entry().operation()).consumer();
    return isConsumerOf(poll, message.entry())
        && canActAs(consumer.id(), recorded.id())
        && listRecords(consumer, message).stream()
            .allMatch(
                record -> {
                  GroupPartition partition = GroupPartition.of(consumer, record);
                  return record.topic().matches(consumer.topicRegex())
                      && !owners.containsKey(partition)
                      && (isSeek(message) || !pendingSeeks.contains(partition));
                });
  }

  @Override
  public synchronized void prepareDelivery(
      Operation poll, String processId, QueuedMessage message) {
    ConsumerIdentity consumer = KafkaOperation.fromOperation(poll).consumer();
    putDelivery(
        consumer.id(),
        KafkaOperation.fromOperation(message.entry().operation()).consumer().id(),
        new KafkaOperation(KafkaOperation.Type.DELIVERY, consumer, listRecords(consumer, message))
            .toOperation(Completion.PENDING));
  }

  private @Nullable Operation answerPoll(ConsumerIdentity consumer) {
    owners.values().removeIf(owner -> owner == consumer.id());
    Operation delivery = takeDelivery(consumer.id());
    if (delivery == null) {
      return null;
    }
    for (KafkaRecord record : KafkaOperation.fromOperation(delivery).records()) {
      GroupPartition partition = GroupPartition.of(consumer, record);
      owners.put(partition, consumer.id());
      nextOffsets.merge(partition, record.position().offset() + 1, Math::max);
      pendingSeeks.remove(partition);
    }
    return delivery;
  }

  /**
   * A record that the run sent takes the position of its recorded delivery, except that offsets
   * never decrease.
   */
  private List<KafkaRecord> listRecords(ConsumerIdentity consumer, QueuedMessage message) {
    List<KafkaRecord> recorded =
        KafkaOperation.fromOperation(message.entry().operation()).records();
    if (message.publish() == null) {
      return recorded;
    }
    KafkaRecord sent = KafkaOperation.fromOperation(message.publish().operation()).records().get(0);
    if (isSeek(message)) {
      return List.of(sent);
    }
    KafkaRecord.Position position =
        recorded.stream()
            .min(Comparator.comparing(record -> !Objects.equals(record.key(), sent.key())))
            .orElseThrow()
            .position();
    long nextOffset =
        nextOffsets.getOrDefault(GroupPartition.of(consumer, sent.withPosition(position)), 0L);
    return List.of(
        sent.withPosition(
            new KafkaRecord.Position(
                position.partition(),
                Math.max(position.offset(), nextOffset),
                position.timestampMillis())));
  }

  private static boolean isSeek(QueuedMessage message) {
    return message.publish() != null
        && KafkaOperation.fromOperation(message.publish().operation()).type()
            == KafkaOperation.Type.SEEK;
  }
}
