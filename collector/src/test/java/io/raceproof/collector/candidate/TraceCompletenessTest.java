package io.raceproof.collector.candidate;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.analysis.window.Completeness;
import io.raceproof.analysis.window.SealAggregator;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.collector.simulation.TraceBuilder;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.cluster.EmitterRegistration;
import io.raceproof.protocol.cluster.RosterEntry;
import io.raceproof.protocol.cluster.ServicePatterns;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({
    "1 2, COMPLETE",
    "1 3, COMPLETE",
    "1.1 2, COMPLETE",
    "2 3, INCOMPLETE",
    "1.2 2, INCOMPLETE",
    "1.1 3, INCOMPLETE"
  })
  void longRequestNeedsOldWindowsOnlyIfAStepIsMissing(String paths, Completeness.State expected) {
    long eventMicros = 130_000_000;
    SealAggregator seals = new SealAggregator(0);
    seals.evictBefore(eventMicros / 2);
    seals.confirmRoster(2 * eventMicros);
    WindowView view = new WindowView(seals.snapshotCoverage(0, 2 * eventMicros).get(), 0);
    TraceBuilder builder = new TraceBuilder(1, 0, "POST /import");
    List<Event> events =
        Stream.of(paths.split(" "))
            .map(path -> Stream.of(path.split("\\.")).mapToInt(Integer::parseInt).toArray())
            .map(path -> new TraceBuilder.Step(CALLER, Label.of(path), eventMicros, eventMicros))
            .map(step -> builder.createMessage(EventKind.COMMAND, step))
            .toList();

    assertThat(TraceCompleteness.judgeWindows(new Trace(1, events), view).state())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"stock, INCOMPLETE", "checkout, COMPLETE", "other, COMPLETE"})
  void silentInstanceAffectsANewPatternOfItsServiceBeforeTheRosterHasIt(
      String silentService, Completeness.State expected) {
    long eventMicros = 10_000_000;
    long nowMicros = 10 * eventMicros;
    SealAggregator seals = new SealAggregator(0);
    Origin silent = new Origin(3, silentService, "silent", "");
    seals.setRoster(
        List.of(new RosterEntry(new EmitterRegistration(silent, 0, ""), null)),
        List.of(new ServicePatterns(silentService, Set.of(KeyPattern.hashPattern("old:1")))));
    seals.confirmRoster(nowMicros);
    WindowView view = new WindowView(seals.snapshotCoverage(0, nowMicros).get(), nowMicros);
    TraceBuilder builder = new TraceBuilder(1, eventMicros, "POST /orders");
    List<Event> events =
        List.of(
            builder.createMessage(
                EventKind.CALL,
                new TraceBuilder.Step(CALLER, Label.of(1), eventMicros, eventMicros)),
            builder.createMessage(
                EventKind.ENTRY,
                new TraceBuilder.Step(CALLEE, Label.of(1, 0), eventMicros, eventMicros)),
            builder.createCommand(
                new TraceBuilder.Step(CALLEE, Label.of(1, 1), eventMicros, eventMicros),
                "new:1",
                AccessType.WRITE));

    assertThat(TraceCompleteness.judgeWindows(new Trace(1, events), view).state())
        .isEqualTo(expected);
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
