package io.raceproof.agent.hook.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.kafka.PollLoop;
import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Backend;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.site.SiteCapture;
import io.raceproof.emitter.DeferredEvent;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.redaction.Redactor;
import io.raceproof.stores.kafka.model.KafkaOperation;
import io.raceproof.stores.kafka.model.KafkaRecord;
import io.raceproof.testsupport.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaRecordingTest implements Backend {
  private static final KafkaRecord SERIALIZED =
      new KafkaRecord(
          "orders", new KafkaRecord.Position(0, 5, 1), null, Bytes.ofUtf8("{}"), List.of());

  private final HybridClock clock = HybridClock.createSystemClock();
  private final List<Event> events = new ArrayList<>();
  private final List<String> destinations = new ArrayList<>();
  private final ConsumerRecord<?, ?> record = new ConsumerRecord<>("orders", 0, 5, null, "{}");

  @BeforeEach
  void installBackend() {
    AgentRuntime.initialize(this, Redactor.DISABLED, SiteCapture.StackWeaver.NONE);
  }

  @Test
  void retryFromMemoryIsAPublishAndAnotherDelivery() {
    deliverRecord(
        /* autoCommit= */ false,
        state -> {
          state.markListenerFailed();
          state.beginPoll(() -> true);
          state.startDelivery(List.of(record));
        });

    assertThat(listOperationTypes())
        .containsExactly(
            KafkaOperation.Type.SEEK, KafkaOperation.Type.DELIVERY, KafkaOperation.Type.DELIVERY);
    assertThat(destinations).containsOnly("orders");
  }

  @ParameterizedTest
  @CsvSource({"true,false", "false,true"})
  void skippedFailureOrPauseAfterSuccessIsNoRetry(boolean failed, boolean paused) {
    deliverRecord(
        /* autoCommit= */ false,
        state -> {
          if (failed) {
            state.markListenerFailed();
          }
          state.beginPoll(() -> paused);
        });

    assertThat(listOperationTypes()).containsExactly(KafkaOperation.Type.DELIVERY);
  }

  @ParameterizedTest
  @CsvSource({"false,false,true", "false,true,false", "true,false,false"})
  void leavingTheGroupPublishesAnUncommittedRecordAgain(
      boolean autoCommit, boolean committed, boolean expected) {
    deliverRecord(
        autoCommit,
        state -> {
          if (committed) {
            state.markCommitted(/* wholePoll= */ true);
          }
          state.leaveGroup();
        });

    assertThat(listOperationTypes().contains(KafkaOperation.Type.SEEK)).isEqualTo(expected);
  }

  @Test
  void firstPollOfALoopDeclaresItsTopicsBeforeAnyRecord() {
    ConsumerState state = ConsumerState.getState(new Object());
    state.setTopics(List.of("orders", "refunds"));
    assertThat(destinations).isEmpty();

    try (Activation ignored = Tracer.activateWorker(null)) {
      PollLoop.runPoll(() -> state.beginPoll(() -> false));
    }

    assertThat(destinations).containsExactly("orders", "refunds");
  }

  @Test
  @KnownBug("batch-delivery")
  void eachRecordOfABatchHasADelivery() {
    Object consumer = new Object();
    ConsumerState.addConsumer(consumer, "billing", /* autoCommit= */ false);
    ConsumerState state = ConsumerState.getState(consumer);
    ConsumerRecord<?, ?> next = new ConsumerRecord<>("orders", 0, 6, null, "{}");
    try (Activation ignored = Tracer.activateWorker(null)) {
      state.beginPoll(() -> false);
      state.addFetched(record, SERIALIZED);
      state.addFetched(
          next,
          new KafkaRecord(
              "orders", new KafkaRecord.Position(0, 6, 1), null, Bytes.ofUtf8("{}"), List.of()));
      state.startDelivery(List.of(record, next));
    }

    assertThat(listOperationTypes())
        .containsExactly(KafkaOperation.Type.DELIVERY, KafkaOperation.Type.DELIVERY);
  }

  private void deliverRecord(boolean autoCommit, Consumer<ConsumerState> handler) {
    Object consumer = new Object();
    ConsumerState.addConsumer(consumer, "billing", autoCommit);
    ConsumerState state = ConsumerState.getState(consumer);
    try (Activation ignored = Tracer.activateWorker(null)) {
      state.beginPoll(() -> false);
      state.addFetched(record, SERIALIZED);
      state.startDelivery(List.of(record));
      handler.accept(state);
    }
  }

  private List<KafkaOperation.Type> listOperationTypes() {
    return events.stream()
        .map(Event::operation)
        .filter(operation -> operation.protocol() == Protocol.KAFKA)
        .map(operation -> KafkaOperation.fromOperation(operation).type())
        .toList();
  }

  @Override
  public Origin getOrigin() {
    return new Origin(1, "shop", "shop-1", "");
  }

  @Override
  public HybridClock getClock() {
    return clock;
  }

  @Override
  public void emit(DeferredEvent event) {
    events.add(event.createEvent());
  }

  @Override
  public void declareConsumer(String destination) {
    destinations.add(destination);
  }

  @Override
  public void countUnwatched(String library, String description) {}
}
