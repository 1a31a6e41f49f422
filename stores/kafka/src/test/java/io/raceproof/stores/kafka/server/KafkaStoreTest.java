package io.raceproof.stores.kafka.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.stores.api.QueuedMessage;
import io.raceproof.stores.kafka.model.ConsumerIdentity;
import io.raceproof.stores.kafka.model.KafkaOperation;
import io.raceproof.stores.kafka.model.KafkaRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class KafkaStoreTest {
  private static final Operation FIRST_POLL =
      createOperation(KafkaOperation.Type.POLL, 1, "billing");
  private static final Operation SECOND_POLL =
      createOperation(KafkaOperation.Type.POLL, 2, "billing");

  private final KafkaStore store = new KafkaStore();

  @Test
  void recordsOfOneRecordedConsumerGoToOneConsumer() {
    deliverMessage(FIRST_POLL, createMessage(70, createRecord(0, 5)));
    QueuedMessage sameConsumer = createMessage(70, createRecord(1, 9));

    assertThat(store.canDeliver(SECOND_POLL, "", sameConsumer)).isFalse();
    assertThat(store.canDeliver(SECOND_POLL, "", createMessage(71, createRecord(1, 9)))).isTrue();
    store.resetStores();
    assertThat(store.canDeliver(SECOND_POLL, "", sameConsumer)).isTrue();
  }

  @Test
  void partitionMovesOnlyAfterItsOwnerPollsAgain() {
    deliverMessage(FIRST_POLL, createMessage(70, createRecord(0, 5)));
    QueuedMessage afterRebalance = createMessage(71, createRecord(0, 6));

    assertThat(store.canDeliver(SECOND_POLL, "", afterRebalance)).isFalse();
    store.executeOperation(FIRST_POLL);
    assertThat(store.canDeliver(SECOND_POLL, "", afterRebalance)).isTrue();
  }

  @Test
  void recordStaysInItsGroup() {
    assertThat(
            store.canDeliver(
                createOperation(KafkaOperation.Type.POLL, 3, "audit"),
                "",
                createMessage(70, createRecord(0, 5))))
        .isFalse();
  }

  @Test
  void seekHoldsBackTheRestOfThePartition() {
    QueuedMessage first = createMessage(70, createRecord(0, 5));
    QueuedMessage second = createMessage(70, createRecord(0, 6));
    Operation seek = createOperation(KafkaOperation.Type.SEEK, 1, "billing", createRecord(0, 5));
    deliverMessage(FIRST_POLL, first);
    store.executeOperation(seek);
    store.executeOperation(FIRST_POLL);

    assertThat(store.canDeliver(FIRST_POLL, "", second)).isFalse();
    assertThat(deliverMessage(FIRST_POLL, new QueuedMessage(first.entry(), createEvent(seek))))
        .containsExactly(createRecord(0, 5));
    store.executeOperation(FIRST_POLL);
    assertThat(store.canDeliver(FIRST_POLL, "", second)).isTrue();
  }

  @Test
  void offsetsIncreaseWhenARunReversesTwoSends() {
    Event send =
        createEvent(
            createOperation(
                KafkaOperation.Type.SEND,
                0,
                "",
                createRecord(KafkaRecord.UNASSIGNED, KafkaRecord.UNASSIGNED)));
    deliverMessage(
        FIRST_POLL, new QueuedMessage(createMessage(70, createRecord(0, 6)).entry(), send));

    assertThat(
            deliverMessage(
                FIRST_POLL, new QueuedMessage(createMessage(70, createRecord(0, 5)).entry(), send)))
        .containsExactly(createRecord(0, 7));
  }

  private List<KafkaRecord> deliverMessage(Operation poll, QueuedMessage message) {
    store.prepareDelivery(poll, "", message);
    return KafkaOperation.fromOperation(store.executeOperation(poll)).records();
  }

  private static KafkaRecord createRecord(int partition, long offset) {
    return new KafkaRecord(
        "orders",
        new KafkaRecord.Position(partition, offset, 0),
        null,
        Bytes.ofUtf8("paid"),
        List.of());
  }

  private static QueuedMessage createMessage(long consumerId, KafkaRecord record) {
    return new QueuedMessage(
        createEvent(createOperation(KafkaOperation.Type.DELIVERY, consumerId, "billing", record)),
        null);
  }

  private static Operation createOperation(
      KafkaOperation.Type type, long consumerId, String group, KafkaRecord... records) {
    return new KafkaOperation(
            type, new ConsumerIdentity(consumerId, group, "orders"), List.of(records))
        .toOperation(Completion.PENDING);
  }

  /** The store reads only an event's operation. */
  private static Event createEvent(Operation operation) {
    return new Event(null, null, null, null, null, operation, List.of(), List.of());
  }
}
