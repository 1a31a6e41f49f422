package io.raceproof.agent.context;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.agent.site.SiteCapture;
import io.raceproof.emitter.DeferredEvent;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.event.WorkMarker;
import io.raceproof.redaction.Redactor;
import io.raceproof.testsupport.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UnfinishedWorkTest implements Backend {
  private final HybridClock clock = HybridClock.createSystemClock();
  private final List<Event> events = new ArrayList<>();
  private final List<Task> tasks = new ArrayList<>();

  @BeforeEach
  void installBackend() {
    AgentRuntime.initialize(this, Redactor.DISABLED, SiteCapture.StackWeaver.NONE);
  }

  @Test
  void taskThatOutlivesItsEntryIsUnfinishedUntilItEnds() {
    Tracer.runJob("job", this::forkTask);
    assertThat(hasUnfinishedWork()).isTrue();

    tasks.get(0).end();

    assertThat(hasUnfinishedWork()).isFalse();
    assertThat(events).map(Event::getPath).doesNotHaveDuplicates();
  }

  @Test
  void taskThatEndsInTimeOrMayNeverRunLeavesNoMarker() {
    Tracer.runJob(
        "job",
        () -> {
          forkTask();
          tasks.get(0).end();
          forkTask();
          tasks.get(1).markConditional();
        });
    tasks.get(1).end();

    assertThat(events).map(Event::kind).containsExactly(EventKind.ENTRY);
  }

  @Test
  void callOfAConditionalTaskIsUnfinishedUntilItEnds() {
    Tracer.runJob(
        "job",
        () -> {
          forkTask();
          tasks.get(0).markConditional();
        });
    try (Activation ignored = Tracer.activateWorker(tasks.get(0))) {
      Call call = requireNonNull(Call.begin());
      assertThat(hasUnfinishedWork()).isTrue();

      call.finish(EventContent.ofRuntimeRecord(Bytes.EMPTY));
    }

    assertThat(hasUnfinishedWork()).isFalse();
  }

  @Test
  @KnownBug("work-after-foreign-response")
  void handlersStepAfterAnotherTasksResponseIsDetached() {
    Entry entry = Entry.startRequest(null, "POST /orders", 0, () -> Redactor.DISABLED);
    try (Activation ignored = Tracer.activateWorker(entry.getTask().fork())) {
      var unused = entry.respond();
    }

    StepPath path = entry.getTask().beginOperation(/* forks= */ false).path();

    assertThat(path.getStep(0)).isEqualTo(StepPath.DETACHED_STEP);
  }

  @Test
  @KnownBug("unfired-timer")
  void conditionalTaskThatHasNotStartedIsUnfinished() {
    Tracer.runJob(
        "job",
        () -> {
          forkTask();
          tasks.get(0).markConditional();
        });

    assertThat(hasUnfinishedWork()).isTrue();
  }

  private void forkTask() {
    tasks.add(requireNonNull(Tracer.forkCurrentTask()));
  }

  private boolean hasUnfinishedWork() {
    return WorkMarker.hasUnfinishedWork(new Trace(events.get(0).position().traceId(), events));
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
  public void countUnwatched(String library, String description) {}
}
