package io.raceproof.agent.hook.kafka;

import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Starts a delivery when a Spring Kafka container invokes its listener. It includes the error
 * handler.
 */
final class SpringListenerAdvice {
  private static final String CONTAINER =
      "org.springframework.kafka.listener.KafkaMessageListenerContainer$ListenerConsumer";

  private SpringListenerAdvice() {}

  @Before(type = CONTAINER, method = "doInvokeRecordListener")
  static void deliverRecord(@Argument(0) ConsumerRecord<?, ?> record) {
    deliverBatch(List.of(record));
  }

  @Before(type = CONTAINER, method = "doInvokeBatchListener")
  static void deliverBatch(@Argument(0) Iterable<ConsumerRecord<?, ?>> records) {
    ConsumerState state = ConsumerState.findLatest();
    if (state != null) {
      state.startDelivery(records);
    }
  }
}
