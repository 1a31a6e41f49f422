package io.raceproof.agent.hook.kafka;

import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Thrown;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Starts a delivery when a Spring Kafka container invokes its listener. It includes the error
 * handler.
 */
final class SpringListenerAdvice {
  private static final String CONTAINER =
      "org.springframework.kafka.listener.KafkaMessageListenerContainer$ListenerConsumer";

  private SpringListenerAdvice() {}

  @After(type = CONTAINER, method = "pollAndInvoke", optional = true)
  static void declareTopics() {
    ConsumerState state = ConsumerState.findLatest();
    if (state != null) {
      state.declareTopics();
    }
  }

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

  /** The error handler of a batch listener calls this method again. */
  @Before(type = CONTAINER, method = "doInvokeBatchOnMessage", optional = true)
  static void retryBatch(@Argument(0) Iterable<ConsumerRecord<?, ?>> records) {
    ConsumerState state = ConsumerState.findLatest();
    if (state != null && state.isAwaitingRetry()) {
      state.startDelivery(records);
    }
  }

  @After(
      type = CONTAINER,
      method = {"doInvokeOnMessage", "doInvokeBatchOnMessage"},
      optional = true)
  static void endListener(@Thrown @Nullable Throwable failure) {
    ConsumerState state = failure == null ? null : ConsumerState.findLatest();
    if (state != null) {
      state.markListenerFailed();
    }
  }
}
