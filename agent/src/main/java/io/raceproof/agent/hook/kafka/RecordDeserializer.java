package io.raceproof.agent.hook.kafka;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.stores.kafka.model.KafkaRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the sandbox's records into a poll's result, with a consumer's own deserializers and
 * interceptors.
 */
final class RecordDeserializer {
  private final Deserializer<?> keyDeserializer;
  private final Deserializer<?> valueDeserializer;
  private final List<?> interceptors;

  RecordDeserializer(
      ConsumerConfig config, @Nullable Deserializer<?> key, @Nullable Deserializer<?> value) {
    keyDeserializer = key == null ? createDeserializer(config, true) : key;
    valueDeserializer = value == null ? createDeserializer(config, false) : value;
    interceptors =
        config.getConfiguredInstances(
            ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG, ConsumerInterceptor.class);
  }

  @SuppressWarnings("unchecked")
  ConsumerRecords<Object, Object> deserializeRecords(
      List<KafkaRecord> records, ConsumerState state) {
    Map<TopicPartition, List<ConsumerRecord<Object, Object>>> byPartition = new LinkedHashMap<>();
    for (KafkaRecord record : records) {
      ConsumerRecord<Object, Object> deserialized = deserializeRecord(record);
      state.addFetched(deserialized, record);
      byPartition
          .computeIfAbsent(Records.getPartition(record), unused -> new ArrayList<>())
          .add(deserialized);
    }
    ConsumerRecords<Object, Object> result = new ConsumerRecords<>(byPartition);
    for (Object interceptor : interceptors) {
      result = ((ConsumerInterceptor<Object, Object>) interceptor).onConsume(result);
    }
    return result;
  }

  @SuppressWarnings("unchecked")
  private ConsumerRecord<Object, Object> deserializeRecord(KafkaRecord record) {
    RecordHeaders headers = new RecordHeaders();
    record
        .headers()
        .forEach(
            header ->
                headers.add(
                    header.name(), header.value() == null ? null : header.value().unwrap()));
    Bytes key = record.key();
    Bytes value = record.value();
    return Constructors.createInstance(
        ConsumerRecord.class,
        record.topic(),
        record.position().partition(),
        record.position().offset(),
        record.position().timestampMillis(),
        TimestampType.CREATE_TIME,
        key == null ? ConsumerRecord.NULL_SIZE : key.length(),
        value == null ? ConsumerRecord.NULL_SIZE : value.length(),
        key == null ? null : keyDeserializer.deserialize(record.topic(), headers, key.unwrap()),
        value == null
            ? null
            : valueDeserializer.deserialize(record.topic(), headers, value.unwrap()),
        headers,
        Optional.empty());
  }

  private static Deserializer<?> createDeserializer(ConsumerConfig config, boolean forKey) {
    Deserializer<?> deserializer =
        config.getConfiguredInstance(
            forKey
                ? ConsumerConfig.KEY_DESERIALIZER_CLASS_CONFIG
                : ConsumerConfig.VALUE_DESERIALIZER_CLASS_CONFIG,
            Deserializer.class);
    deserializer.configure(config.originals(), forKey);
    return deserializer;
  }
}
