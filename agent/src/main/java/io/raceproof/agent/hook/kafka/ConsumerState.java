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
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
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

  /** A fetched record may be returned by a later poll, or discarded by a seek. */
  private final AttachmentTable<KafkaRecord> undelivered = new AttachmentTable<>(record -> {});

  private List<KafkaRecord> currentRecords = List.of();
  private boolean awaitingDelivery;
  private boolean polledByApplication;
  private long pollingThreadId = -1;

  /** Whether application code was on the stack of that thread's first poll with records. */
  private boolean applicationThread;

  private ConsumerState(@Nullable String groupId) {
    identity =
        new ConsumerIdentity(
            ThreadLocalRandom.current().nextLong(),
            groupId == null ? "" : KeyPattern.inferPattern(groupId),
            "");
  }

  static void addConsumer(Object consumer, @Nullable String groupId) {
    STATES.computeIfAbsent(consumer, unused -> new ConsumerState(groupId));
  }

  static ConsumerState getState(Object consumer) {
    return STATES.computeIfAbsent(consumer, unused -> new ConsumerState(null));
  }

  /** Returns the state of the consumer that the calling thread's loop polled last. */
  static @Nullable ConsumerState findLatest() {
    return LATEST.get();
  }

  ConsumerIdentity getIdentity() {
    return identity;
  }

  void beginPoll() {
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
    }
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
    for (ConsumerRecord<?, ?> record : records) {
      KafkaRecord serialized = undelivered.removeOldestValue(record);
      if (serialized != null) {
        delivered.add(serialized);
      } else if (undelivered.claimEviction()) {
        AgentRuntime.getBackend().pauseRecording();
        Tracer.endIteration();
      }
    }
    if (delivered.isEmpty()) {
      return;
    }
    awaitingDelivery = false;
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
  }

  /**
   * Publishes again each record of the current delivery that a seek to {@code offset} will repeat.
   */
  void seekTo(TopicPartition partition, long offset) {
    List<KafkaRecord> remaining = new ArrayList<>();
    for (KafkaRecord record : currentRecords) {
      if (Records.getPartition(record).equals(partition) && record.position().offset() >= offset) {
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
