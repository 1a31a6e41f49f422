package io.raceproof.agent.context;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.agent.site.FrameLists;
import io.raceproof.agent.site.SiteCapture;
import io.raceproof.emitter.DeferredEvent;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.redaction.Redactor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BackgroundSubscriptionTest implements Backend {
  private final HybridClock clock = HybridClock.createSystemClock();
  private final List<Event> events = new ArrayList<>();
  private int workerInputCount;

  @BeforeEach
  void installBackend() {
    AgentRuntime.initialize(this, Redactor.DISABLED, SiteCapture.StackWeaver.NONE);
  }

  @Test
  void callbackOfTheApplicationsSubscriptionIsAJob() {
    runCommand(
        createOnThread("worker", AsyncContext::forkCurrent)
            .addFrames(this, FrameLists.obtainSingleton("shop.Totals", "repair", "T.java", 7)));

    assertThat(events).map(Event::kind).containsExactly(EventKind.COMMAND, EventKind.ENTRY);
    assertThat(events.get(0).site().frames().get(0).methodName()).isEqualTo("repair");
    assertThat(events.get(1).position().traceId()).isEqualTo(events.get(0).position().traceId());
    assertThat(events.get(1).operation().isSubscriptionJob()).isTrue();
  }

  @Test
  void commandOfAWorkerThatARequestFeedsIsAJob() {
    AsyncContext worker =
        createOnThread("main", AsyncContext::forkCurrent)
            .addFrames(this, FrameLists.obtainSingleton("shop.Prices", "evict", "P.java", 7));
    Tracer.runJob("request", worker::receiveElement);
    events.clear();

    runCommand(worker);

    assertThat(events).map(Event::kind).containsExactly(EventKind.COMMAND, EventKind.ENTRY);
    assertThat(events.get(1).operation().isSubscriptionJob()).isTrue();
  }

  @Test
  void elementForASharedWorkerIsReported() {
    AsyncContext worker = createOnThread("main", AsyncContext::forkCurrent);

    Tracer.runJob("request", worker::receiveElement);
    worker.receiveElement();

    assertThat(workerInputCount).isEqualTo(1);
  }

  @Test
  void librarysOwnSubscriptionIsNotRecorded() {
    runCommand(createOnThread("worker", AsyncContext::forkCurrent));

    assertThat(events).isEmpty();
  }

  @Test
  void subscriptionOfStartUpCodeIsAJobOnlyIfItsOperationsGoOn() {
    AsyncOwner owner = createOnThread("main", () -> new AsyncOwner(null, true));

    assertThat(owner.admitBackgroundOperation(1_000_000, false)).isFalse();
    assertThat(owner.admitBackgroundOperation(2_000_000, false)).isFalse();
    assertThat(new AsyncOwner(owner).admitBackgroundOperation(5_000_000, false)).isTrue();
  }

  private static <T> T createOnThread(String threadName, Supplier<T> factory) {
    return CompletableFuture.supplyAsync(factory, task -> new Thread(task, threadName).start())
        .join();
  }

  /** The stack of an event loop has no application frames, as which JUnit's would count. */
  private static void runCommand(AsyncContext subscription) {
    var unused = createOnThread("event-loop", () -> tryRecordCommand(subscription));
  }

  private static boolean tryRecordCommand(AsyncContext subscription) {
    try (Activation ignored = subscription.activate()) {
      Command command = Command.begin(0, 1);
      if (command != null) {
        command.finish(
            new Operation(Protocol.REDIS, "", Bytes.EMPTY, Bytes.EMPTY, Completion.REPLIED),
            List.of(),
            List.of());
      }
      return command != null;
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
  public void reportWorkerInput() {
    workerInputCount++;
  }

  @Override
  public void countUnwatched(String library, String description) {}
}
