package io.raceproof.agent.context;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.agent.memory.AgentMemory;
import io.raceproof.agent.site.SiteCapture;
import io.raceproof.emitter.DeferredEvent;
import io.raceproof.emitter.MemoryBudget;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.redaction.Redactor;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeliveryTest implements Backend {
  private final HybridClock clock = HybridClock.createSystemClock();
  private int eventCount;
  private boolean paused;

  @BeforeEach
  void installBackend() {
    AgentRuntime.initialize(this, Redactor.DISABLED, SiteCapture.StackWeaver.NONE);
  }

  @Test
  void handlerReplacesTheSecretsOfAnEncodedMessage() {
    try (Activation ignored = Tracer.activateWorker(null)) {
      startDelivery(Base64.getEncoder().encode("{\"password\":\"Xq7Lm2Vt\"}".getBytes(UTF_8)));

      assertThat(requireNonNull(Tracer.getCurrentTask()).getRedactor().redactText("sent:Xq7Lm2Vt"))
          .doesNotContain("Xq7Lm2Vt");
    }
    assertThat(eventCount).isOne();
  }

  @Test
  void messagePastTheBudgetIsNotKeptForAnEvent() {
    MemoryBudget original = AgentMemory.getBudget();
    AgentMemory.setBudget(new MemoryBudget(1 << 20));
    try (Activation ignored = Tracer.activateWorker(null)) {
      startDelivery(new byte[2 << 20]);
    } finally {
      AgentMemory.setBudget(original);
    }
    assertThat(paused).isTrue();
    assertThat(eventCount).isZero();
  }

  private static void startDelivery(byte[] message) {
    Redactor redactor = Redactor.createObserved(List.of(), secret -> {}).createForEntry();
    Bytes redacted = Bytes.wrap(redactor.redactValue(message));
    Tracer.startDelivery(
        "CONSUME signups",
        new Operation(Protocol.RABBITMQ, "", redacted, Bytes.EMPTY, Completion.REPLIED),
        List.of(),
        redactor);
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
  public void pauseRecording() {
    paused = true;
  }

  @Override
  public void emit(DeferredEvent event) {
    eventCount++;
  }

  @Override
  public void countUnwatched(String library, String description) {
    throw new AssertionError(description);
  }
}
