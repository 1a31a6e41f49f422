package io.raceproof.agent.hook.kafka;

import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.This;
import java.util.AbstractList;
import java.util.Collections;
import java.util.List;
import java.util.RandomAccess;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Follows a {@code KafkaConsumer}'s polls, and starts a delivery when a poll loop reaches a record.
 */
final class ConsumerAdvice {
  static final String CONSUMER = "org.apache.kafka.clients.consumer.KafkaConsumer";
  static final String CONSTRUCTOR = "<init>(Lorg/apache/kafka/clients/consumer/ConsumerConfig;";
  static final String POLL = "poll(Ljava/time/Duration;)";
  static final String LEGACY_POLL = "poll(J)";
  private static final String RECORDS = "org.apache.kafka.clients.consumer.ConsumerRecords";
  private static final String FETCH = "org.apache.kafka.clients.consumer.internals.CompletedFetch";

  private ConsumerAdvice() {}

  @After(type = CONSUMER, method = CONSTRUCTOR)
  static void addConsumer(@This Object consumer, @Argument(0) ConsumerConfig config) {
    ConsumerState.addConsumer(consumer, config.getString(ConsumerConfig.GROUP_ID_CONFIG));
  }

  /** In replay mode, the result comes from the sandbox. */
  @Before(
      type = CONSUMER,
      method = {POLL, LEGACY_POLL},
      skipBody = true)
  static @Nullable ConsumerRecords<?, ?> beginPoll(@This Object consumer) {
    ConsumerState state = ConsumerState.getState(consumer);
    state.beginPoll();
    SandboxConsumer sandboxed = SandboxConsumer.findConsumer(consumer);
    if (sandboxed == null || Tracer.isInsideEntry()) {
      return null;
    }
    ConsumerRecords<?, ?> records = sandboxed.pollRecords(state);
    state.endPoll(records);
    return records;
  }

  @After(
      type = CONSUMER,
      method = {POLL, LEGACY_POLL})
  static void endPoll(@This Object consumer, @Return ConsumerRecords<?, ?> records) {
    ConsumerState.getState(consumer).endPoll(records);
  }

  @After(type = FETCH, method = "parseRecord(Lorg/apache/kafka/clients/", optional = true)
  static void addFetched(@Return ConsumerRecord<?, ?> record, @Argument(4) Object serialized) {
    ConsumerState state = ConsumerState.findLatest();
    if (state != null) {
      state.addFetched(record, Records.copyFetched(record, serialized));
    }
  }

  /** The signature before kafka-clients 3.6. */
  @After(
      type = {FETCH, "org.apache.kafka.clients.consumer.internals.Fetcher"},
      method = "parseRecord(Lorg/apache/kafka/common/",
      optional = true)
  static void addLegacyFetched(
      @Return ConsumerRecord<?, ?> record, @Argument(2) Object serialized) {
    addFetched(record, serialized);
  }

  @Before(
      type = CONSUMER,
      method = "seek(Lorg/apache/kafka/common/TopicPartition;J)",
      skipBody = true)
  static @Nullable Object seekToOffset(
      @This Object consumer, @Argument(0) TopicPartition partition, @Argument(1) long offset) {
    ConsumerState.getState(consumer).seekTo(partition, offset);
    return SandboxCluster.skipInReplay();
  }

  @Before(
      type = CONSUMER,
      method = "seek(Lorg/apache/kafka/common/TopicPartition;L",
      skipBody = true)
  static @Nullable Object seekToCommit(
      @This Object consumer,
      @Argument(0) TopicPartition partition,
      @Argument(1) OffsetAndMetadata commit) {
    return seekToOffset(consumer, partition, commit.offset());
  }

  /** The iterators of {@code ConsumerRecords} inherit this method. */
  @After(type = "org.apache.kafka.common.utils*.AbstractIterator", method = "next()")
  static void trackElement(@Return @Nullable Object element) {
    if (element instanceof ConsumerRecord<?, ?> record) {
      reachRecord(record);
    }
  }

  @After(type = RECORDS, method = "records(Lorg/apache/kafka/common/TopicPartition;)")
  static List<ConsumerRecord<?, ?>> trackList(@Return List<ConsumerRecord<?, ?>> records) {
    return records.isEmpty() ? records : Collections.unmodifiableList(new TrackedList(records));
  }

  /** Hidden inside a list of the class that the library returns. */
  private static final class TrackedList extends AbstractList<ConsumerRecord<?, ?>>
      implements RandomAccess {
    private final List<ConsumerRecord<?, ?>> records;

    TrackedList(List<ConsumerRecord<?, ?>> records) {
      this.records = records;
    }

    @Override
    public int size() {
      return records.size();
    }

    @Override
    public ConsumerRecord<?, ?> get(int index) {
      return reachRecord(records.get(index));
    }
  }

  private static ConsumerRecord<?, ?> reachRecord(ConsumerRecord<?, ?> record) {
    ConsumerState state = ConsumerState.findLatest();
    if (state != null && state.isPolledByApplication()) {
      state.startDelivery(List.of(record));
    }
    return record;
  }
}
