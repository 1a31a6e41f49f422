package io.raceproof.stores.kafka.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.MessageLink;
import java.util.List;
import org.junit.jupiter.api.Test;

class KafkaOperationTest {
  private static final KafkaRecord RECORD =
      new KafkaRecord(
          "orders",
          new KafkaRecord.Position(2, 41, 1_700_000_000_000L),
          Bytes.ofUtf8("812"),
          Bytes.wrap(new byte[] {0, '\n', -1}),
          List.of(
              new KafkaRecord.Header("type", Bytes.ofUtf8("paid")),
              new KafkaRecord.Header("empty", null)));

  @Test
  void preservesBinaryValuesTombstonesAndHeaders() {
    KafkaRecord tombstone =
        new KafkaRecord("stock", RECORD.position(), Bytes.EMPTY, null, List.of());
    KafkaOperation batch =
        new KafkaOperation(
            KafkaOperation.Type.DELIVERY,
            new ConsumerIdentity(-7, "billing", ""),
            List.of(RECORD, tombstone));

    assertThat(KafkaOperation.fromOperation(batch.toOperation(Completion.REPLIED)))
        .isEqualTo(batch);
  }

  @Test
  void linksDistinguishOffsetsAndOrderOnlyOnePartition() {
    MessageLink next =
        RECORD.withPosition(new KafkaRecord.Position(2, 42, 1_700_000_000_000L)).toLink();
    MessageLink otherPartition =
        RECORD.withPosition(new KafkaRecord.Position(3, 41, 1_700_000_000_000L)).toLink();

    assertThat(RECORD.toLink().messageId()).isNotIn(next.messageId(), otherPartition.messageId());
    assertThat(RECORD.toLink().orderingKey())
        .isEqualTo(next.orderingKey())
        .isNotEqualTo(otherPartition.orderingKey());
  }
}
