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
  void sendsRequestOneQueueOnlyByEqualKeysWithoutOtherPartitions() {
    KafkaDriver driver = new KafkaDriver();
    Bytes key = Bytes.ofUtf8("wallet-7");
    Operation keyed = createPublish(KafkaRecord.UNASSIGNED, key);
    Operation keyless = createPublish(KafkaRecord.UNASSIGNED, null);

    assertThat(driver.requestsSameQueue(keyed, keyed)).isTrue();
    assertThat(driver.requestsSameQueue(keyless, keyless)).isFalse();
    assertThat(driver.requestsSameQueue(createPublish(0, key), createPublish(1, key))).isFalse();
  }

  private static Operation createPublish(int partition, Bytes key) {
    KafkaRecord record =
        new KafkaRecord(
            "deposits", new KafkaRecord.Position(partition, 0, 0), key, Bytes.EMPTY, List.of());
    return new KafkaOperation(KafkaOperation.Type.SEND, ConsumerIdentity.NONE, List.of(record))
        .toOperation(Completion.REPLIED);
  }
}
