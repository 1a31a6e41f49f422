package io.raceproof.collector.candidate;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.collector.simulation.TraceBuilder;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Trace;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TraceCompletenessTest {
  private static final Origin CALLER = new Origin(1, "checkout", "checkout-1", "");
  private static final Origin CALLEE = new Origin(2, "stock", "stock-1", "");
  private static final List<Event> EVENTS =
      List.of(
          createEvent(EventKind.ENTRY, CALLER, 0),
          createEvent(EventKind.CALL, CALLER, 1),
          createEvent(EventKind.ENTRY, CALLEE, 1, 0),
          createEvent(EventKind.COMMAND, CALLEE, 1, 2, 1));

  @Test
  void acceptsAForkedTaskAndAnUninstrumentedCallee() {
    assertThat(TraceCompleteness.findMissingPart(new Trace(1, EVENTS))).isNull();
    assertThat(TraceCompleteness.findMissingPart(new Trace(1, EVENTS.subList(0, 2)))).isNull();
  }

  @Test
  void namesAnEventThatOthersImply() {
    assertThat(findMissingPartWithout(0)).isEqualTo("its root entry");
    assertThat(findMissingPartWithout(1)).isEqualTo("the call to stock at step 1.0");
    assertThat(findMissingPartWithout(2)).isEqualTo("the entry of stock that encloses step 1.2.1");
  }

  private static String findMissingPartWithout(int index) {
    List<Event> events = new ArrayList<>(EVENTS);
    events.remove(index);
    return TraceCompleteness.findMissingPart(new Trace(1, events));
  }

  private static Event createEvent(EventKind kind, Origin origin, int... path) {
    return new TraceBuilder(1, 0, "POST /orders")
        .createMessage(kind, new TraceBuilder.Step(origin, Label.of(path), 0, 0));
  }
}
