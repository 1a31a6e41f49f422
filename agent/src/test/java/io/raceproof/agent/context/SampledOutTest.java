package io.raceproof.agent.context;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.agent.site.SiteCapture;
import io.raceproof.emitter.DeferredEvent;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Origin;
import io.raceproof.redaction.Redactor;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SampledOutTest implements Backend {
  private final HybridClock clock = HybridClock.createSystemClock();
  private final List<EventKind> skipped = new ArrayList<>();
  private final List<EventKind> built = new ArrayList<>();
  private final List<Boolean> exemptions = new ArrayList<>();
  private final EventContent content = EventContent.ofRuntimeRecord(Bytes.EMPTY);
  private boolean sampledOut = true;
  private Entry entry;

  @BeforeEach
  void startEntry() {
    AgentRuntime.initialize(this, Redactor.DISABLED, SiteCapture.StackWeaver.NONE);
    entry = Entry.startRequest(null, "POST /login", 0, () -> Redactor.DISABLED);
  }

  @Test
  void nothingIsBuiltAndLaterEventsAreWithheldWithTheirEntry() {
    finishCommand();
    entry.finish(content);
    sampledOut = false;
    finishCommand();

    assertThat(skipped).containsExactly(EventKind.COMMAND, EventKind.ENTRY, EventKind.COMMAND);
    assertThat(built).isEmpty();
  }

  @Test
  void entryIsBuiltForTheCredentialsOfItsForkedTasks() {
    entry.getTask().fork();
    entry.finish(content);
    sampledOut = false;
    finishCommand();

    assertThat(built).containsExactly(EventKind.ENTRY, EventKind.COMMAND);
  }

  @Test
  void aHookMaySkipOnlyACommandThatIsSampledOut() {
    try (Activation ignored = Tracer.activate(entry.getTask())) {
      assertThat(Command.begin(0, 1).trySkipEvent()).isTrue();
      Command kept = Command.begin(0, 1);
      sampledOut = false;
      assertThat(kept.trySkipEvent()).isFalse();
      kept.finish(content);
    }

    assertThat(skipped).containsExactly(EventKind.COMMAND);
    assertThat(built).containsExactly(EventKind.COMMAND);
  }

  @Test
  void outsideWriteIsExemptOnceItsEndpointBuildsTheEventsThatMayNameItsSecrets() {
    for (int count = 0; count < 2; count++) {
      entry = Entry.startRequest(null, "POST /refund", 0, () -> Redactor.DISABLED);
      finishCommand();
      finishOutsideWrite();
      entry.finish(content);
    }

    assertThat(skipped).containsExactly(EventKind.COMMAND);
    assertThat(built)
        .containsExactly(
            EventKind.CALL, EventKind.ENTRY, EventKind.COMMAND, EventKind.CALL, EventKind.ENTRY);
    assertThat(exemptions).containsExactly(false, false, false, true, false);
  }

  private void finishOutsideWrite() {
    try (Activation ignored = Tracer.activate(entry.getTask())) {
      Call.begin()
          .finish(
              new ContentSource() {
                @Override
                public EventContent createContent(Redactor redactor) {
                  return content;
                }

                @Override
                public long estimateBytes() {
                  return 0;
                }

                @Override
                public boolean isOutsideWrite() {
                  return true;
                }
              });
    }
  }

  private void finishCommand() {
    try (Activation ignored = Tracer.activate(entry.getTask())) {
      Command.begin(0, 1).finish(content);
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
  public boolean isSampledOut(long startMicros, long endMicros) {
    return sampledOut;
  }

  @Override
  public void skipEvent(EventKind kind, long startMicros, long endMicros) {
    skipped.add(kind);
  }

  @Override
  public void emit(DeferredEvent event) {
    exemptions.add(event.isExemptFromSampling());
    built.add(event.createEvent().kind());
  }

  @Override
  public void countUnwatched(String library, String description) {
    throw new AssertionError(description);
  }
}
