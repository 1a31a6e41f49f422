package io.raceproof.agent.hook.kafka;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.util.Reflection;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Arguments;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Instead;
import io.raceproof.agent.weave.Advice.MethodName;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.BridgeSupport;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetCommitCallback;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/**
 * In replay mode, answers the {@code KafkaConsumer} methods that need a broker or a real
 * assignment.
 */
final class SandboxConsumerAdvice {
  private static final String CONSUMER = ConsumerAdvice.CONSUMER;
  private static final String LISTENER =
      "Lorg/apache/kafka/clients/consumer/ConsumerRebalanceListener;";

  private SandboxConsumerAdvice() {}

  @After(
      type = CONSUMER,
      method = {ConsumerAdvice.CONSTRUCTOR, ConsumerAdvice.MAP_CONSTRUCTOR})
  static void addConsumer(
      @This Object consumer,
      @Argument(0) Object settings,
      @Argument(1) @Nullable Deserializer<?> key,
      @Argument(2) @Nullable Deserializer<?> value) {
    if (AgentRuntime.getBackend().isReplay() && SandboxConsumer.findConsumer(consumer) == null) {
      SandboxConsumer.addConsumer(consumer, new RecordDeserializer(toConfig(settings), key, value));
    }
  }

  /** The other protocol has a background thread, which spins without a broker. */
  @Before(
      type = "org.apache.kafka.clients.consumer.internals.ConsumerDelegateCreator",
      method = "create(Lorg/apache/kafka/clients/consumer/ConsumerConfig;",
      optional = true,
      replaceArgument = 0)
  static ConsumerConfig selectClassicProtocol(@Argument(0) ConsumerConfig config) {
    if (!AgentRuntime.getBackend().isReplay()
        || !"consumer".equalsIgnoreCase(config.getString("group.protocol"))) {
      return config;
    }
    Map<String, Object> settings = new HashMap<>(config.originals());
    settings.put("group.protocol", "classic");
    settings.remove("group.remote.assignor");
    return toConfig(settings);
  }

  /** The classic protocol, which a replay uses, refuses a pattern that the broker evaluates. */
  @Instead(
      type = CONSUMER,
      method = "subscribe(Lorg/apache/kafka/clients/consumer/SubscriptionPattern;",
      optional = true)
  static @Nullable Object subscribeToBrokerPattern(
      @This KafkaConsumer<?, ?> consumer, @Arguments Object[] arguments) {
    if (!AgentRuntime.getBackend().isReplay()) {
      return null;
    }
    Pattern pattern =
        BrokerPatterns.compilePattern((String) Reflection.requireProperty(arguments[0], "pattern"));
    if (arguments.length > 1) {
      consumer.subscribe(pattern, (ConsumerRebalanceListener) arguments[1]);
    } else {
      consumer.subscribe(pattern);
    }
    return BridgeSupport.NULL_RESULT;
  }

  @After(
      type = CONSUMER,
      method = {"subscribe(Ljava/util/Collection;", "subscribe(Ljava/util/regex/Pattern;"})
  static void subscribeTo(@This Object consumer, @Argument(0) Object subscription) {
    updateConsumer(consumer, sandboxed -> sandboxed.subscribeTo(subscription));
  }

  @After(
      type = CONSUMER,
      method = {
        "subscribe(Ljava/util/Collection;" + LISTENER,
        "subscribe(Ljava/util/regex/Pattern;" + LISTENER
      })
  static void setListener(@This Object consumer, @Argument(1) ConsumerRebalanceListener listener) {
    updateConsumer(consumer, sandboxed -> sandboxed.setListener(listener));
  }

  @After(type = CONSUMER, method = "assign")
  static void assignPartitions(
      @This Object consumer, @Argument(0) Collection<TopicPartition> partitions) {
    updateConsumer(consumer, sandboxed -> sandboxed.assignPartitions(partitions));
  }

  @Before(
      type = CONSUMER,
      method = {"pause", "resume"},
      skipBody = true)
  static @Nullable Object setPaused(
      @This Object consumer,
      @MethodName String method,
      @Argument(0) Collection<TopicPartition> partitions) {
    updateConsumer(consumer, sandboxed -> sandboxed.setPaused(partitions, method.equals("pause")));
    return SandboxCluster.skipInReplay();
  }

  @Before(
      type = CONSUMER,
      method = {"assignment", "paused"},
      skipBody = true)
  static @Nullable Set<TopicPartition> getPartitions(
      @This Object consumer, @MethodName String method) {
    SandboxConsumer sandboxed = SandboxConsumer.findConsumer(consumer);
    if (sandboxed == null) {
      return null;
    }
    return method.equals("paused") ? sandboxed.getPausedPartitions() : sandboxed.getAssignment();
  }

  @Before(type = CONSUMER, method = "position", skipBody = true)
  static @Nullable Long getPosition(@This Object consumer, @Argument(0) TopicPartition partition) {
    SandboxConsumer sandboxed = SandboxConsumer.findConsumer(consumer);
    return sandboxed == null ? null : sandboxed.getPosition(partition);
  }

  @Before(
      type = CONSUMER,
      method = {"commitSync", "commitAsync()", "seekToEnd", "enforceRebalance"},
      skipBody = true)
  static @Nullable Object skipRequest() {
    return SandboxCluster.skipInReplay();
  }

  @Before(type = CONSUMER, method = "commitAsync(Lorg/", skipBody = true)
  static @Nullable Object commitPositions(@Argument(0) @Nullable OffsetCommitCallback callback) {
    return commitOffsets(Map.of(), callback);
  }

  @Before(type = CONSUMER, method = "commitAsync(Ljava/util/Map;", skipBody = true)
  static @Nullable Object commitOffsets(
      @Argument(0) Map<TopicPartition, OffsetAndMetadata> offsets,
      @Argument(1) @Nullable OffsetCommitCallback callback) {
    if (callback != null && AgentRuntime.getBackend().isReplay()) {
      callback.onComplete(offsets, null);
    }
    return SandboxCluster.skipInReplay();
  }

  @Before(
      type = CONSUMER,
      method = {"committed(Ljava/util/Set;", "offsetsForTimes", "listTopics"},
      skipBody = true)
  static @Nullable Map<?, ?> getEmptyMap() {
    return SandboxCluster.answerInReplay(new HashMap<>());
  }

  @Before(
      type = CONSUMER,
      method = {"beginningOffsets", "endOffsets"},
      skipBody = true)
  static @Nullable Map<TopicPartition, Long> getOffsets(
      @Argument(0) Collection<TopicPartition> partitions) {
    return SandboxCluster.answerInReplay(
        partitions.stream()
            .distinct()
            .collect(Collectors.toMap(partition -> partition, partition -> 0L)));
  }

  @Instead(
      type = CONSUMER,
      method = "committed(Lorg/apache/kafka/common/TopicPartition;",
      optional = true)
  static @Nullable Object getCommit() {
    return SandboxCluster.answerInReplay(BridgeSupport.NULL_RESULT);
  }

  @Before(type = CONSUMER, method = "currentLag", skipBody = true, optional = true)
  static @Nullable Object getLag() {
    return SandboxCluster.answerInReplay(OptionalLong.of(0));
  }

  private static ConsumerConfig toConfig(Object settings) {
    if (settings instanceof ConsumerConfig config) {
      return config;
    }
    // These settings are required, although a deserializer that is passed as an object has none.
    Properties properties = new Properties();
    properties.put(ConsumerConfig.KEY_DESERIALIZER_CLASS_CONFIG, Deserializer.class);
    properties.put(ConsumerConfig.VALUE_DESERIALIZER_CLASS_CONFIG, Deserializer.class);
    properties.putAll((Map<?, ?>) settings);
    return new ConsumerConfig(properties);
  }

  private static void updateConsumer(Object consumer, Consumer<SandboxConsumer> update) {
    SandboxConsumer sandboxed = SandboxConsumer.findConsumer(consumer);
    if (sandboxed != null) {
      update.accept(sandboxed);
    }
  }
}
