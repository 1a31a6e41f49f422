package io.raceproof.agent.hook.kafka;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Backend;
import io.raceproof.agent.context.Command;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.agent.weave.HostException;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.stores.kafka.model.ConsumerIdentity;
import io.raceproof.stores.kafka.model.KafkaOperation;
import io.raceproof.stores.kafka.model.KafkaRecord;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.SerializationException;
import org.jspecify.annotations.Nullable;

/**
 * The broker-facing half of one {@code KafkaConsumer} in replay mode. It is assigned partition 0 of
 * each topic at its first poll, and any other partition just before that partition's first record.
 * Confined to the polling thread.
 */
final class SandboxConsumer {
  private static final long PAUSED_POLL_NANOS = 100_000_000;
  private static final WeakIdentityMap<Object, SandboxConsumer> CONSUMERS = new WeakIdentityMap<>();

  private final RecordDeserializer deserializer;
  private final Map<TopicPartition, Long> positions = new LinkedHashMap<>();
  private final Set<TopicPartition> pausedPartitions = new HashSet<>();
  private List<String> topics = List.of();
  private String topicRegex = "";
  private boolean joined;
  private @Nullable ConsumerRebalanceListener listener;

  private SandboxConsumer(RecordDeserializer deserializer) {
    this.deserializer = deserializer;
  }

  static void addConsumer(Object consumer, RecordDeserializer deserializer) {
    CONSUMERS.put(consumer, new SandboxConsumer(deserializer));
  }

  /** Returns null in record mode. */
  static @Nullable SandboxConsumer findConsumer(Object consumer) {
    return CONSUMERS.get(consumer);
  }

  /**
   * {@code subscription} is a collection of topics, or a pattern whose text is a regular
   * expression.
   */
  void subscribeTo(Object subscription) {
    joined = false;
    if (subscription instanceof Collection<?> names) {
      topics = names.stream().map(Object::toString).toList();
      topicRegex = toRegex(topics.stream());
    } else {
      topics = List.of();
      topicRegex = subscription.toString();
    }
  }

  void setListener(@Nullable ConsumerRebalanceListener listener) {
    this.listener = listener;
  }

  void assignPartitions(Collection<TopicPartition> partitions) {
    topics = List.of();
    topicRegex = toRegex(partitions.stream().map(TopicPartition::topic));
    listener = null;
    joined = false;
    positions.clear();
    addPartitions(partitions.stream());
  }

  void setPaused(Collection<TopicPartition> partitions, boolean paused) {
    if (paused) {
      pausedPartitions.addAll(partitions);
    } else {
      pausedPartitions.removeAll(partitions);
    }
  }

  Set<TopicPartition> getPausedPartitions() {
    return Set.copyOf(pausedPartitions);
  }

  Set<TopicPartition> getAssignment() {
    return new LinkedHashSet<>(positions.keySet());
  }

  long getPosition(TopicPartition partition) {
    return positions.getOrDefault(partition, 0L);
  }

  /**
   * Waits at the poll gate, except for the first poll of a subscription, for which start-up code
   * may wait.
   */
  ConsumerRecords<?, ?> pollRecords(ConsumerState state) {
    if (!joined) {
      joined = true;
      addPartitions(topics.stream().map(topic -> new TopicPartition(topic, 0)));
      return ConsumerRecords.empty();
    }
    Set<String> pausedTopics =
        pausedPartitions.stream().map(TopicPartition::topic).collect(Collectors.toSet());
    if (!pausedTopics.isEmpty()
        && positions.keySet().stream()
            .map(TopicPartition::topic)
            .allMatch(pausedTopics::contains)) {
      awaitNextStep();
      return ConsumerRecords.empty();
    }
    String pausedRegex = toRegex(pausedTopics.stream());
    ConsumerIdentity identity =
        new ConsumerIdentity(
            state.getIdentity().id(),
            state.getIdentity().group(),
            "(?!(?:" + pausedRegex + ")$)(?:" + topicRegex + ")");
    Operation poll =
        new KafkaOperation(KafkaOperation.Type.POLL, identity, List.of())
            .toOperation(Completion.PENDING);
    Backend backend = AgentRuntime.getBackend();
    // Releases the partitions of the previous delivery.
    backend.executeOperation(poll);
    Command.gatePoll(poll, List.of()).join();
    Operation reply = backend.executeOperation(poll);
    if (reply == null) {
      return ConsumerRecords.empty();
    }
    List<KafkaRecord> records = KafkaOperation.fromOperation(reply).records();
    addPartitions(records.stream().map(Records::getPartition));
    records.forEach(
        record -> positions.put(Records.getPartition(record), record.position().offset() + 1));
    try {
      return deserializer.deserializeRecords(records, state);
    } catch (RuntimeException failure) {
      throw new HostException(
          new SerializationException(
              "cannot deserialize a record of " + records.get(0).topic(), failure));
    }
  }

  /**
   * A paused consumer keeps its partitions, and must get to its {@code resume}. The host ends a
   * consumer's sleep after each step.
   */
  private static void awaitNextStep() {
    try {
      AgentRuntime.getBackend().sleepVirtually(PAUSED_POLL_NANOS);
    } catch (InterruptedException interruption) {
      throw new HostException(new InterruptException(interruption));
    }
  }

  private void addPartitions(Stream<TopicPartition> partitions) {
    List<TopicPartition> added =
        partitions.distinct().filter(partition -> !positions.containsKey(partition)).toList();
    added.forEach(partition -> positions.put(partition, 0L));
    if (listener != null && !added.isEmpty()) {
      // Production assigned these partitions before the recording, so no gate may hold the
      // listener.
      try (Activation ignored = Tracer.suppress()) {
        listener.onPartitionsAssigned(added);
      }
    }
  }

  private static String toRegex(Stream<String> topics) {
    return topics.distinct().map(Pattern::quote).collect(Collectors.joining("|"));
  }
}
