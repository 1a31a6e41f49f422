package io.raceproof.stores.kafka.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.stores.kafka.model.ConsumerIdentity;
import io.raceproof.stores.kafka.model.KafkaOperation;
import io.raceproof.stores.kafka.model.KafkaRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class KafkaDriverTest {
  @Test
  void keepsADeliveryOnItsPartitionIfProductionSeparatedEqualKeys() {
    KafkaDriver driver = new KafkaDriver();
    Bytes key = Bytes.ofUtf8("wallet-7");

    assertThat(driver.moveBehind(createDelivery(1, key), createDelivery(0, key))).isEmpty();
    assertThat(driver.moveBehind(createDelivery(1, null), createDelivery(0, null))).isPresent();
  }

  private static Operation createDelivery(int partition, Bytes key) {
    KafkaRecord record =
        new KafkaRecord(
            "deposits", new KafkaRecord.Position(partition, 0, 0), key, Bytes.EMPTY, List.of());
    return new KafkaOperation(KafkaOperation.Type.DELIVERY, ConsumerIdentity.NONE, List.of(record))
        .toOperation(Completion.REPLIED);
  }
}
