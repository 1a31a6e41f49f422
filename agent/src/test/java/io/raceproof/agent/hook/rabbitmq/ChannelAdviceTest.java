package io.raceproof.agent.hook.rabbitmq;

import static org.assertj.core.api.Assertions.assertThat;

import com.rabbitmq.client.ShutdownSignalException;
import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Backend;
import io.raceproof.agent.context.Entry;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.site.SiteCapture;
import io.raceproof.emitter.DeferredEvent;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Origin;
import io.raceproof.redaction.Redactor;
import io.raceproof.stores.rabbitmq.model.RabbitOperation;
import io.raceproof.testsupport.KnownBug;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class ChannelAdviceTest implements Backend {
  private final HybridClock clock = HybridClock.createSystemClock();
  private final List<Event> events = new ArrayList<>();

  @Test
  void commitThatTheBrokerRefusesRecordsNoPublish() throws IOException {
    commitPublish(new IOException(new ShutdownSignalException(false, false, null, null)));

    assertThat(events).isEmpty();
  }

  @Test
  void commitThatSucceedsOrMayHaveSucceededRecordsItsPublish() throws IOException {
    commitPublish(null);
    commitPublish(new IOException(new TimeoutException()));

    assertThat(events).hasSize(2);
  }

  @Test
  @KnownBug("unconfirmed-commit")
  void publishOfACommitWithoutAReplyIsNotRecordedAsAnswered() throws IOException {
    commitPublish(new IOException(new TimeoutException()));

    assertThat(events.get(0).operation().completion()).isNotEqualTo(Completion.REPLIED);
  }

  private void commitPublish(Throwable failure) throws IOException {
    AgentRuntime.initialize(this, Redactor.DISABLED, SiteCapture.StackWeaver.NONE);
    Entry entry = Entry.startRequest(null, "POST /orders", 0, () -> Redactor.DISABLED);
    Object channel = new Object();
    try (Activation ignored = Tracer.activate(entry.getTask())) {
      ChannelAdvice.selectTransactions(channel);
      ChannelState.getState(channel)
          .addCommand(
              new RabbitOperation(
                  RabbitOperation.Type.PUBLISH,
                  1,
                  List.of(),
                  Messages.copyMessage("", "orders", null, new byte[1], Redactor.DISABLED)));
      ChannelAdvice.endTransaction(channel, "txCommit");
      ChannelAdvice.endCommit(channel, failure);
    }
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
  public void countUnwatched(String library, String description) {
    throw new AssertionError(description);
  }
}
