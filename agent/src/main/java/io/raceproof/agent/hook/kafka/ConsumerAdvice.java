package io.raceproof.agent.hook.kafka;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Arguments;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.This;
import java.util.AbstractList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Follows a {@code KafkaConsumer}'s polls, and starts a delivery when a poll loop reaches a record.
 */
final class ConsumerAdvice {
  static final String CONSUMER = "org.apache.kafka.clients.consumer.KafkaConsumer";
  static final String CONSTRUCTOR = "<init>(Lorg/apache/kafka/clients/consumer/ConsumerConfig;";

  /** Before kafka-clients 2.8, this constructor may do the work itself. */
  static final String MAP_CONSTRUCTOR =
      "<init>(Ljava/util/Map;Lorg/apache/kafka/common/serialization/";

  static final String POLL = "poll(Ljava/time/Duration;)";
  static final String LEGACY_POLL = "poll(J)";
  private static final String RECORDS = "org.apache.kafka.clients.consumer.ConsumerRecords";
  private static final String FETCH = "org.apache.kafka.clients.consumer.internals.CompletedFetch";

  private ConsumerAdvice() {}

  @After(
      type = CONSUMER,
      method = {CONSTRUCTOR, MAP_CONSTRUCTOR})
  static void addConsumer(@This Object consumer, @Argument(0) Object settings) {
    Map<?, ?> values =
        settings instanceof ConsumerConfig config ? config.values() : (Map<?, ?>) settings;
    ConsumerState.addConsumer(
        consumer,
        (String) values.get(ConsumerConfig.GROUP_ID_CONFIG),
        !"false"
            .equalsIgnoreCase(
                String.valueOf(values.get(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG))));
  }

  @After(type = CONSUMER, method = "subscribe(Ljava/util/Collection;")
  static void setTopics(@This Object consumer, @Argument(0) Collection<String> topics) {
    ConsumerState.getState(consumer).setTopics(List.copyOf(topics));
  }

  /** In replay mode, the result comes from the sandbox. */
  @Before(
      type = CONSUMER,
      method = {POLL, LEGACY_POLL},
      skipBody = true)
  static @Nullable ConsumerRecords<?, ?> beginPoll(@This Object consumer) {
    // A poll commits the offsets of records whose handlers the exit has blocked.
    AgentRuntime.getBackend().blockIfExiting();
    ConsumerState state = ConsumerState.getState(consumer);
    state.beginPoll(() -> !((KafkaConsumer<?, ?>) consumer).paused().isEmpty());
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
    // An at-most-once consumer commits these records before it reaches the first.
    AgentRuntime.getBackend().blockIfExiting();
    ConsumerState.getState(consumer).endPoll(records);
  }

  /** The serialized record is the last argument in every version. */
  @After(
      type = {FETCH, "org.apache.kafka.clients.consumer.internals.Fetcher"},
      method = "parseRecord",
      optional = true)
  static void addFetched(@Return ConsumerRecord<?, ?> record, @Arguments Object[] arguments) {
    ConsumerState state = ConsumerState.findLatest();
    if (state != null) {
      state.addFetched(record, Records.copyFetched(record, arguments[arguments.length - 1]));
    }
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

  @Before(type = CONSUMER, method = "seekToBeginning", skipBody = true)
  static @Nullable Object seekToBeginning(
      @This Object consumer, @Argument(0) @Nullable Collection<?> partitions) {
    if (partitions != null) {
      ConsumerState.getState(consumer).seekToBeginning(partitions);
    }
    return SandboxCluster.skipInReplay();
  }

  @Before(
      type = CONSUMER,
      method = {"commitSync", "commitAsync"})
  static void commitOffsets(@This Object consumer, @Arguments Object[] arguments) {
    ConsumerState.getState(consumer)
        .markCommitted(arguments.length == 0 || !(arguments[0] instanceof Map));
  }

  @Before(
      type = CONSUMER,
      method = {"close", "unsubscribe"})
  static void leaveGroup(@This Object consumer) {
    ConsumerState.getState(consumer).leaveGroup();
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
