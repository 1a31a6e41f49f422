package io.raceproof.agent.hook.kafka;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.memory.AttachmentTable;
import io.raceproof.agent.site.SiteCapture;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.MessageSenders;
import io.raceproof.redaction.Redactor;
import io.raceproof.stores.kafka.model.ConsumerIdentity;
import io.raceproof.stores.kafka.model.KafkaOperation;
import io.raceproof.stores.kafka.model.KafkaRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Divides the records that one {@code KafkaConsumer} polls into deliveries. A delivery lasts until
 * the next one starts or the consumer polls again. Confined to the polling thread.
 */
final class ConsumerState {
  private static final WeakIdentityMap<Object, ConsumerState> STATES = new WeakIdentityMap<>();
  private static final ThreadLocal<ConsumerState> LATEST = new ThreadLocal<>();

  private final ConsumerIdentity identity;
  private final boolean commitsManually;

  /** A fetched record may be returned by a later poll, or discarded by a seek. */
  private final AttachmentTable<KafkaRecord> undelivered = new AttachmentTable<>(record -> {});

  private List<KafkaRecord> currentRecords = List.of();

  /** The current delivery's records as they were fetched, and their unredacted content. */
  private List<Fetched> currentOriginals = List.of();

  /** The subscribed topics, until a poll loop that starts deliveries has declared them. */
  private List<String> undeclaredTopics = List.of();

  private boolean awaitingFirstPoll;
  private boolean listenerFailed;
  private boolean awaitingRetry;

  /** Whether a commit covers the current delivery, and whether it covers its whole poll. */
  private boolean deliveryCommitted;

  private boolean pollCommitted;
  private boolean awaitingDelivery;
  private boolean polledByApplication;
  private long pollingThreadId = -1;

  /** Whether application code was on the stack of that thread's first poll with records. */
  private boolean applicationThread;

  private record Fetched(ConsumerRecord<?, ?> record, KafkaRecord serialized) {}

  private ConsumerState(@Nullable String groupId, boolean commitsManually) {
    this.commitsManually = commitsManually;
    identity =
        new ConsumerIdentity(
            ThreadLocalRandom.current().nextLong(),
            groupId == null ? "" : KeyPattern.inferPattern(groupId),
            "");
  }

  static void addConsumer(Object consumer, @Nullable String groupId, boolean autoCommit) {
    STATES.computeIfAbsent(
        consumer, unused -> new ConsumerState(groupId, groupId != null && !autoCommit));
  }

  static ConsumerState getState(Object consumer) {
    return STATES.computeIfAbsent(consumer, unused -> new ConsumerState(null, false));
  }

  /** Returns the state of the consumer that the calling thread's loop polled last. */
  static @Nullable ConsumerState findLatest() {
    return LATEST.get();
  }

  ConsumerIdentity getIdentity() {
    return identity;
  }

  /**
   * Spring retries a failed listener from memory, between the polls of a paused consumer. A sandbox
   * cannot, so only production publishes the records again, and starts another delivery.
   */
  void beginPoll(BooleanSupplier isPaused) {
    if (listenerFailed && !currentRecords.isEmpty() && isPaused.getAsBoolean()) {
      republishRecords(record -> true);
      currentOriginals.forEach(fetched -> addFetched(fetched.record, fetched.serialized));
      awaitingRetry = true;
    }
    listenerFailed = false;
    pollCommitted = false;
    currentOriginals = List.of();
    if (awaitingDelivery) {
      AgentRuntime.getBackend()
          .countUnwatched("kafka", "poll outside a consumer loop or Spring listener");
    }
    awaitingDelivery = false;
    polledByApplication = false;
    currentRecords = List.of();
    if (Tracer.isInsideEntry()) {
      LATEST.remove();
    } else {
      LATEST.set(this);
      Tracer.endIteration();
      if (awaitingFirstPoll && SiteCapture.findOutermostMethod() != null) {
        declareTopics();
      }
      awaitingFirstPoll = false;
    }
  }

  void setTopics(List<String> topics) {
    undeclaredTopics = topics;
    awaitingFirstPoll = true;
  }

  /** Candidates then wait for the first record, which a group's first rebalance can delay. */
  void declareTopics() {
    undeclaredTopics.forEach(AgentRuntime.getBackend()::declareConsumer);
    undeclaredTopics = List.of();
  }

  void addFetched(ConsumerRecord<?, ?> record, KafkaRecord serialized) {
    undelivered.addValue(record, serialized, Records.estimateBytes(serialized));
  }

  void endPoll(ConsumerRecords<?, ?> records) {
    awaitingDelivery = !records.isEmpty();
    long threadId = Thread.currentThread().getId();
    // A consumer's thread polls from one loop, and reading the stack costs more than a delivery.
    if (awaitingDelivery && threadId != pollingThreadId) {
      pollingThreadId = threadId;
      applicationThread = SiteCapture.findOutermostMethod() != null;
    }
    polledByApplication = awaitingDelivery && applicationThread;
  }

  /** Whether iteration marks deliveries. A framework also iterates records for its own purposes. */
  boolean isPolledByApplication() {
    return polledByApplication;
  }

  /** Starts one delivery of those {@code records} that have had none. */
  void startDelivery(Iterable<? extends ConsumerRecord<?, ?>> records) {
    List<KafkaRecord> delivered = new ArrayList<>(1);
    List<Fetched> originals = new ArrayList<>(1);
    for (ConsumerRecord<?, ?> record : records) {
      KafkaRecord serialized = undelivered.removeOldestValue(record);
      if (serialized != null) {
        delivered.add(serialized);
        originals.add(new Fetched(record, serialized));
      } else if (undelivered.claimEviction()) {
        AgentRuntime.getBackend().pauseRecording();
        Tracer.endIteration();
      }
    }
    if (delivered.isEmpty()) {
      return;
    }
    awaitingDelivery = false;
    awaitingRetry = false;
    listenerFailed = false;
    deliveryCommitted = pollCommitted;
    if (!AgentRuntime.getBackend().isEnabled()) {
      currentRecords = List.of();
      Tracer.endIteration();
      return;
    }
    Redactor redactor = AgentRuntime.getProcessRedactor().createForEntry();
    String baggage = BaggageHeaders.findBaggage(delivered.get(0));
    delivered.replaceAll(record -> Records.redactRecord(record, redactor));
    KafkaOperation delivery = new KafkaOperation(KafkaOperation.Type.DELIVERY, identity, delivered);
    String endpoint =
        "CONSUME "
            + KeyPattern.inferPattern(delivered.get(0).topic())
            + (identity.group().isEmpty() ? "" : " (" + identity.group() + ")");
    AgentRuntime.getBackend().declareConsumer(delivered.get(0).topic());
    boolean recorded =
        Tracer.startDelivery(
            endpoint,
            MessageSenders.addSender(delivery.toOperation(Completion.REPLIED), baggage),
            delivery.listLinks(),
            redactor);
    currentRecords = recorded ? delivered : List.of();
    currentOriginals = recorded ? originals : List.of();
  }

  void markListenerFailed() {
    listenerFailed = !AgentRuntime.getBackend().isReplay();
  }

  boolean isAwaitingRetry() {
    return awaitingRetry;
  }

  /** A commit without offsets covers the {@code wholePoll}. */
  void markCommitted(boolean wholePoll) {
    deliveryCommitted = true;
    pollCommitted |= wholePoll;
  }

  /**
   * Publishes again the uncommitted records of the current delivery, which the group's next member
   * gets. A sandbox has no commits, so only production does.
   */
  void leaveGroup() {
    if (commitsManually
        && !deliveryCommitted
        && findLatest() == this
        && Tracer.isInsideIteration()
        && !AgentRuntime.getBackend().isReplay()) {
      republishRecords(record -> true);
    }
  }

  /** No {@code partitions} stand for all. */
  void seekToBeginning(Collection<?> partitions) {
    republishRecords(
        record -> partitions.isEmpty() || partitions.contains(Records.getPartition(record)));
  }

  /**
   * Publishes again each record of the current delivery that a seek to {@code offset} will repeat.
   */
  void seekTo(TopicPartition partition, long offset) {
    republishRecords(
        record ->
            Records.getPartition(record).equals(partition) && record.position().offset() >= offset);
  }

  private void republishRecords(Predicate<KafkaRecord> filter) {
    List<KafkaRecord> remaining = new ArrayList<>();
    for (KafkaRecord record : currentRecords) {
      if (filter.test(record)) {
        Publish publish = new Publish(KafkaOperation.Type.SEEK, identity, record);
        publish.completeAt(record.position());
        publish.beginCommand();
      } else {
        remaining.add(record);
      }
    }
    currentRecords = remaining;
  }
}
