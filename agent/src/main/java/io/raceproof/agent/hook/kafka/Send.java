package io.raceproof.agent.hook.kafka;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.stores.kafka.model.ConsumerIdentity;
import io.raceproof.stores.kafka.model.KafkaOperation;
import io.raceproof.stores.kafka.model.KafkaRecord;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code KafkaProducer.send}. It replaces the caller's callback, and completes on any
 * thread.
 */
final class Send implements Callback {
  private final ProducerState producer;
  private final @Nullable Callback callback;
  private final boolean recorded = AgentRuntime.getBackend().isEnabled();
  private volatile @Nullable Task callbackTask;
  private volatile @Nullable Publish publish;
  private boolean published;
  private boolean partitioned;
  private boolean headersDue;

  /** What the producer's {@code max.request.size} leaves beside the key and the value. */
  private long freeBytes;

  Send(ProducerState producer, @Nullable Callback callback) {
    this.producer = producer;
    this.callback = callback;
  }

  /** While recording is off, the producer's buffer keeps nothing of the agent. */
  @Nullable Callback getCallback() {
    return recorded ? this : callback;
  }

  /** Call it on the sending thread. Only the first call has an effect. */
  void publishRecord(
      ProducerRecord<?, ?> record,
      byte @Nullable [] key,
      byte @Nullable [] value,
      int maxRequestBytes) {
    if (!published) {
      published = true;
      if (!recorded || !AgentRuntime.getBackend().isEnabled()) {
        producer.skipPublish();
        return;
      }
      Publish created =
          new Publish(
              KafkaOperation.Type.SEND,
              ConsumerIdentity.NONE,
              Records.redactRecord(
                  Records.copyProduced(record, key, value), AgentRuntime.getRedactor()));
      publish = producer.addPublish(created) ? created : null;
      callbackTask = callback == null ? null : Tracer.forkCurrentTask();
      headersDue = true;
      freeBytes =
          (long) maxRequestBytes
              - (key == null ? 0 : key.length)
              - (value == null ? 0 : value.length);
    }
  }

  /**
   * Returns the headers to send. The producer reads them once, just after it selects a partition.
   */
  Header[] writeContext(Header[] headers) {
    boolean due = headersDue && partitioned;
    headersDue &= !due;
    if (!due) {
      return headers;
    }
    Header[] traced = BaggageHeaders.writeContext(headers, publish);
    return BaggageHeaders.fitsRecord(traced, freeBytes)
        ? traced
        : BaggageHeaders.writeContext(headers, null);
  }

  void markPartitioned() {
    partitioned = true;
  }

  /** Ends a call that threw {@code failure}, whose callback will not run. */
  void abortSend(Throwable failure) {
    if (publish != null) {
      publish.failWith(failure);
    }
    endCallbackTask();
  }

  @Override
  public void onCompletion(RecordMetadata metadata, @Nullable Exception failure) {
    Publish sent = publish;
    if (sent != null) {
      AgentRuntime.runGuarded("kafka", () -> completePublish(sent, metadata, failure));
    }
    if (callback != null) {
      try (Activation ignored = Tracer.activateWorker(callbackTask)) {
        callback.onCompletion(metadata, failure);
      } finally {
        endCallbackTask();
      }
    }
  }

  private static void completePublish(
      Publish publish, RecordMetadata metadata, @Nullable Exception failure) {
    if (failure != null) {
      publish.failWith(failure);
    } else if (AgentRuntime.getBackend().isReplay()) {
      publish.completeAt(publish.getRecord().position());
    } else {
      if (!metadata.hasOffset()) {
        AgentRuntime.getBackend().countUnwatched("kafka", "link from a send with acks=0");
      }
      publish.completeAt(
          new KafkaRecord.Position(metadata.partition(), metadata.offset(), metadata.timestamp()));
    }
  }

  private void endCallbackTask() {
    if (callbackTask != null) {
      callbackTask.end();
    }
  }
}
