package io.raceproof.agent.hook.kafka;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.util.AgentLog;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Field;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.HostException;
import io.raceproof.stores.kafka.model.KafkaRecord;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serializer;
import org.jspecify.annotations.Nullable;

/**
 * In replay mode, runs a {@code KafkaProducer} without a broker: a send is acknowledged once it
 * passes its gate.
 */
final class SandboxProducerAdvice {
  private static final String PRODUCER = ProducerAdvice.PRODUCER;
  private static final WeakIdentityMap<Object, Serializers> SERIALIZERS = new WeakIdentityMap<>();

  private record Serializers(Serializer<Object> key, Serializer<Object> value) {}

  private SandboxProducerAdvice() {}

  @After(
      type = PRODUCER,
      method = {
        "<init>(Lorg/apache/kafka/clients/producer/ProducerConfig;Lorg/apache/kafka/common/serialization/",
        ConsumerAdvice.MAP_CONSTRUCTOR
      })
  static void addProducer(
      @This Object producer,
      @Field("producerConfig") ProducerConfig config,
      @Argument(1) @Nullable Serializer<Object> key,
      @Argument(2) @Nullable Serializer<Object> value) {
    if (AgentRuntime.getBackend().isReplay() && SERIALIZERS.get(producer) == null) {
      SERIALIZERS.put(
          producer,
          new Serializers(
              key == null ? createSerializer(config, true) : key,
              value == null ? createSerializer(config, false) : value));
    }
  }

  @Before(
      type = "org.apache.kafka.clients.producer.internals.Sender",
      method = "run()",
      skipBody = true)
  static @Nullable Object skipNetworkThread() {
    return SandboxCluster.skipInReplay();
  }

  @Before(
      type = PRODUCER,
      method = {"initTransactions", "sendOffsetsToTransaction"},
      skipBody = true)
  static @Nullable Object skipRequest() {
    return SandboxCluster.skipInReplay();
  }

  @Before(
      type = {PRODUCER, ConsumerAdvice.CONSUMER},
      method = "partitionsFor",
      skipBody = true)
  static @Nullable List<PartitionInfo> listPartitions(@Argument(0) String topic) {
    return SandboxCluster.answerInReplay(SandboxCluster.listPartitions(topic));
  }

  @Before(type = PRODUCER, method = "doSend", skipBody = true)
  static @Nullable Future<RecordMetadata> sendRecord(
      @This Object producer, @Argument(0) ProducerRecord<?, ?> record, @Argument(1) Send send) {
    Serializers serializers = SERIALIZERS.get(producer);
    if (serializers == null) {
      return null;
    }
    byte[] key;
    byte[] value;
    try {
      key = serializers.key.serialize(record.topic(), record.headers(), record.key());
      value = serializers.value.serialize(record.topic(), record.headers(), record.value());
    } catch (RuntimeException failure) {
      throw new HostException(failure);
    }
    send.publishRecord(record, key, value, Integer.MAX_VALUE);
    TopicPartition partition =
        new TopicPartition(record.topic(), Objects.requireNonNullElse(record.partition(), 0));
    RecordMetadata metadata =
        Constructors.createInstance(
            RecordMetadata.class,
            partition,
            0,
            0,
            KafkaRecord.UNASSIGNED,
            key == null ? -1 : key.length,
            value == null ? -1 : value.length);
    try {
      send.onCompletion(metadata, null);
    } catch (RuntimeException failure) {
      // The library, too, only logs what a callback throws.
      AgentLog.logFailure("a Kafka producer's callback failed", failure);
    }
    return CompletableFuture.completedFuture(metadata);
  }

  @SuppressWarnings("unchecked")
  private static Serializer<Object> createSerializer(ProducerConfig config, boolean forKey) {
    Serializer<Object> serializer =
        config.getConfiguredInstance(
            forKey
                ? ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG
                : ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG,
            Serializer.class);
    serializer.configure(config.originals(), forKey);
    return serializer;
  }
}
