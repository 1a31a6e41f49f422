package io.raceproof.stores.kafka.server;

import io.raceproof.payload.DisplayText;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.stores.api.BrokerDriver;
import io.raceproof.stores.api.PrivateServer;
import io.raceproof.stores.api.StoreAddress;
import io.raceproof.stores.api.StoreEnvironment;
import io.raceproof.stores.api.ValueRewriter;
import io.raceproof.stores.kafka.model.KafkaOperation;
import io.raceproof.stores.kafka.model.KafkaRecord;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Replays Kafka operations against a {@link KafkaStore}, which stands in for all clusters. */
public final class KafkaDriver implements BrokerDriver {
  private static final short API_VERSIONS_KEY = 18;

  private static final StoreAddress ADDRESS =
      new StoreAddress(Protocol.KAFKA, "kafka", 0, Set.of());

  @Override
  public Protocol getProtocol() {
    return Protocol.KAFKA;
  }

  /** A client starts with a short big-endian length, and asks for the API versions. */
  @Override
  public boolean recognizesClient(byte[] prefix) {
    return prefix.length > 0
        && prefix[0] == 0
        && ByteBuffer.wrap(prefix).getShort(4) == API_VERSIONS_KEY
        && prefix[1] == 0;
  }

  @Override
  public StoreAddress getAddress(Operation operation) {
    return ADDRESS;
  }

  @Override
  public PrivateServer startServer(StoreAddress address, StoreEnvironment environment) {
    return new KafkaStore();
  }

  /** A send reaches every group on its topic, and a seek only its own consumer. */
  @Override
  public boolean reachesConsumer(Event publish, Event delivery) {
    KafkaOperation published = KafkaOperation.fromOperation(publish.operation());
    KafkaOperation delivered = KafkaOperation.fromOperation(delivery.operation());
    return published.type() == KafkaOperation.Type.SEEK
        ? published.consumer().group().equals(delivered.consumer().group())
            && publish.origin().equals(delivery.origin())
            && BrokerDriver.super.reachesConsumer(publish, delivery)
        : delivered.records().stream()
            .anyMatch(record -> record.topic().equals(publish.operation().target()));
  }

  @Override
  public boolean shareConsumerGroup(Event first, Event second) {
    String group = KafkaOperation.fromOperation(first.operation()).consumer().group();
    return !group.isEmpty()
        && group.equals(KafkaOperation.fromOperation(second.operation()).consumer().group());
  }

  @Override
  public boolean rewindsQueue(Event publish) {
    return KafkaOperation.fromOperation(publish.operation()).type() == KafkaOperation.Type.SEEK;
  }

  /** A publish's operation has only the partition that its sender chose, if any. */
  @Override
  public boolean requestsSameQueue(Operation firstPublish, Operation secondPublish) {
    return MessageLink.shareOrderingKey(
        KafkaOperation.fromOperation(firstPublish).listLinks(),
        KafkaOperation.fromOperation(secondPublish).listLinks());
  }

  @Override
  public Optional<Operation> moveBehind(Operation delivery, Operation earlier) {
    List<KafkaRecord> records = KafkaOperation.fromOperation(delivery).records();
    KafkaOperation previous = KafkaOperation.fromOperation(earlier);
    if (records.size() != 1 || previous.records().size() != 1) {
      return Optional.empty();
    }

    KafkaRecord.Position position = previous.records().get(0).position();
    KafkaRecord moved =
        records
            .get(0)
            .withPosition(
                new KafkaRecord.Position(
                    position.partition(),
                    position.offset() + 1,
                    records.get(0).position().timestampMillis()));
    return Optional.of(
        new KafkaOperation(KafkaOperation.Type.DELIVERY, previous.consumer(), List.of(moved))
            .toOperation(delivery.completion()));
  }

  @Override
  public String describeOperation(Event event) {
    KafkaOperation operation = KafkaOperation.fromOperation(event.operation());
    String verb =
        operation.type() == KafkaOperation.Type.DELIVERY ? "record from" : operation.type().name();
    return operation.records().stream()
        .map(record -> verb + " " + describeRecord(record))
        .collect(Collectors.joining("; "));
  }

  @Override
  public Operation rewriteOperation(Event event, ValueRewriter requests, ValueRewriter responses) {
    KafkaOperation operation = KafkaOperation.fromOperation(event.operation());
    return new KafkaOperation(
            operation.type(),
            operation.consumer(),
            operation.records().stream().map(record -> rewriteRecord(record, requests)).toList())
        .toOperation(event.operation().completion());
  }

  @Override
  public String describeResult(Event command) {
    return command.operation().completion() == Completion.REPLIED ? "" : "(failed)";
  }

  private static String describeRecord(KafkaRecord record) {
    int partition = record.position().partition();
    return record.topic()
        + (partition == KafkaRecord.UNASSIGNED ? "" : ", partition " + partition)
        + (record.key() == null ? "" : ", key " + DisplayText.escapeBytes(record.key()))
        + ": "
        + (record.value() == null ? "(tombstone)" : DisplayText.escapeBytes(record.value()));
  }

  private static KafkaRecord rewriteRecord(KafkaRecord record, ValueRewriter rewriter) {
    rewriter.visitSyntax(record.topic());
    return new KafkaRecord(
        record.topic(),
        record.position(),
        rewriteNullable("key", record.key(), rewriter),
        rewriteNullable("value", record.value(), rewriter),
        record.headers().stream()
            .map(
                header ->
                    new KafkaRecord.Header(
                        header.name(), rewriteNullable(header.name(), header.value(), rewriter)))
            .toList());
  }

  private static @Nullable Bytes rewriteNullable(
      String name, @Nullable Bytes value, ValueRewriter rewriter) {
    return value == null ? null : rewriter.rewriteValue(name, value);
  }
}
