package io.raceproof.agent.hook.kafka;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Field;
import io.raceproof.agent.weave.Advice.MethodName;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Records what a {@code KafkaProducer} publishes, and adds the context to its baggage. */
final class ProducerAdvice {
  static final String PRODUCER = "org.apache.kafka.clients.producer.KafkaProducer";
  private static final String SEND =
      "send(Lorg/apache/kafka/clients/producer/ProducerRecord;Lorg/apache/kafka/clients/producer/Callback;)";
  private static final ThreadLocal<Send> CURRENT_SEND = new ThreadLocal<>();

  private ProducerAdvice() {}

  @Before(type = PRODUCER, method = SEND, replaceArgument = 1)
  static @Nullable Callback beginSend(
      @This Object producer, @Argument(1) @Nullable Callback callback) {
    Send send = new Send(ProducerState.getState(producer), callback);
    CURRENT_SEND.set(send);
    return send.getCallback();
  }

  /** Every version passes the serialized key and value to {@code partition}. */
  @Before(type = PRODUCER, method = "partition")
  static void publishRecord(
      @Argument(0) ProducerRecord<?, ?> record,
      @Argument(1) byte @Nullable [] key,
      @Argument(2) byte @Nullable [] value,
      @Field("maxRequestSize") int maxRequestBytes) {
    Send send = CURRENT_SEND.get();
    if (send == null) {
      AgentRuntime.getBackend()
          .countUnwatched("kafka", "send whose interceptor or serializer sends");
    } else {
      send.publishRecord(record, key, value, maxRequestBytes);
    }
  }

  @After(type = PRODUCER, method = "partition")
  static void endPartition() {
    Send send = CURRENT_SEND.get();
    if (send != null) {
      send.markPartitioned();
    }
  }

  /**
   * Changes the producer's copy of the headers, so that the application's record stays as it is.
   */
  @After(type = "org.apache.kafka.common.header.internals.RecordHeaders", method = "toArray")
  static Header[] writeContext(@Return Header[] headers) {
    Send send = CURRENT_SEND.get();
    return send == null ? headers : send.writeContext(headers);
  }

  @After(type = PRODUCER, method = SEND)
  static void endSend(@Thrown @Nullable Throwable failure) {
    Send send = CURRENT_SEND.get();
    CURRENT_SEND.remove();
    if (send != null && failure != null) {
      send.abortSend(failure);
    }
  }

  @Before(type = PRODUCER, method = "beginTransaction", skipBody = true)
  static @Nullable Object beginTransaction(@This Object producer) {
    ProducerState.getState(producer).beginTransaction();
    return SandboxCluster.skipInReplay();
  }

  @Before(
      type = PRODUCER,
      method = {"commitTransaction", "abortTransaction"},
      skipBody = true)
  static @Nullable Object endTransaction(@This Object producer, @MethodName String method) {
    ProducerState state = ProducerState.getState(producer);
    if (method.equals("commitTransaction")) {
      state.beginCommit();
    } else {
      state.endTransaction(false);
    }
    return SandboxCluster.skipInReplay();
  }

  /** A commit that has timed out or was interrupted may still complete. */
  @After(type = PRODUCER, method = "commitTransaction")
  static void endCommit(@This Object producer, @Thrown @Nullable Throwable failure) {
    ProducerState.getState(producer)
        .endCommit(
            failure == null
                || failure instanceof TimeoutException
                || failure instanceof InterruptException);
  }
}
