package io.raceproof.agent.hook.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Backend;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.site.SiteCapture;
import io.raceproof.emitter.DeferredEvent;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.event.Origin;
import io.raceproof.redaction.Redactor;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SendTest implements Backend {
  private static final int MAX_REQUEST_BYTES = 4096;

  private final HybridClock clock = HybridClock.createSystemClock();
  private boolean enabled = true;

  @BeforeEach
  void installBackend() {
    AgentRuntime.initialize(this, Redactor.DISABLED, SiteCapture.StackWeaver.NONE);
  }

  @Test
  void recordGetsAContextOnlyIfItsProducerWouldStillAcceptIt() {
    Tracer.runJob(
        "request",
        () -> {
          assertThat(listSentHeaders(MAX_REQUEST_BYTES / 2)).hasSize(1);
          assertThat(listSentHeaders(MAX_REQUEST_BYTES - 100)).isEmpty();
        });
  }

  @Test
  void unrecordedSendKeepsItsOwnCallback() {
    Callback callback = (metadata, failure) -> {};
    enabled = false;

    assertThat(new Send(ProducerState.getState(this), callback).getCallback()).isSameAs(callback);
  }

  private Header[] listSentHeaders(int valueBytes) {
    byte[] value = new byte[valueBytes];
    Send send = new Send(ProducerState.getState(this), null);
    send.publishRecord(new ProducerRecord<>("orders", value), null, value, MAX_REQUEST_BYTES);
    send.markPartitioned();
    return send.writeContext(new Header[0]);
  }

  @Override
  public boolean isEnabled() {
    return enabled;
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
  public void emit(DeferredEvent event) {}

  @Override
  public void countUnwatched(String library, String description) {}
}
