package io.raceproof.replay.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.event.ValueSummary;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IssueOrderTest {
  private static final ValueSummary VALUE = ValueSummary.ofNumber(1);

  private final TraceBuilder trace = new TraceBuilder(1, 100, 200);

  @ParameterizedTest
  @CsvSource({"300, 250, true", "250, 300, false", "180, 150, false"})
  void ordersSiblingsThatWereReversedAfterTheResponse(
      long firstMicros, long secondMicros, boolean ordered) {
    Event first =
        trace.addForkedAccess(firstMicros, AccessType.WRITE, "status", VALUE).getLastEvent();
    Event second =
        trace.addForkedAccess(secondMicros, AccessType.WRITE, "status", VALUE).getLastEvent();

    assertThat(listActors(first, second)).isEqualTo(ordered ? List.of(0, 1) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void ordersParentBeforeTaskThatFoundNothing(boolean absent) {
    Event read =
        trace
            .addForkedAccess(110, AccessType.READ, "order", absent ? ValueSummary.ABSENT : VALUE)
            .getLastEvent();
    Event write = trace.addAccess(150, AccessType.WRITE, "order", 2).getLastEvent();

    assertThat(listActors(read, write)).isEqualTo(absent ? List.of(1, 0) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"180, true", "120, false"})
  void ordersUnawaitedWriteBeforeALaterRead(long writeMicros, boolean reversed) {
    Event write =
        trace.addForkedAccess(writeMicros, AccessType.WRITE, "order", VALUE).getLastEvent();
    Event read = trace.addAccess(150, AccessType.READ, "order", 2).getLastEvent();
    IssueOrder order = new IssueOrder(new Recording(List.of(trace.build())));

    assertThat(listActors(write, read)).isEqualTo(reversed ? List.of(0, 1) : List.of());
    assertThat(order.listUncertainOrders(createBranches(write), write, read))
        .isEqualTo(reversed ? List.of() : List.of(List.of(0, 1)));
  }

  @ParameterizedTest
  @CsvSource({"/cancel, true", "/reserve, false"})
  void ordersTimedOutCallBeforeAnotherCallButNotBeforeItsRetry(String nextUri, boolean ordered) {
    Event call = trace.addCall(110, 130, "/reserve", "").getLastEvent();
    Event late =
        trace
            .addCallee(
                "stock", new TraceBuilder(1, 111, 190).addAccess(180, AccessType.WRITE, "hold", 1))
            .getLastEvent();
    Event early =
        trace
            .addCall(140, 160, nextUri, "ok")
            .addCallee(
                "stock", new TraceBuilder(1, 141, 159).addAccess(150, AccessType.DELETE, "hold", 0))
            .getLastEvent();
    Operation sent = call.operation();
    Event timedOut =
        call.withOperation(
            new Operation(
                sent.protocol(), sent.target(), sent.request(), Bytes.EMPTY, Completion.TIMED_OUT));
    Trace recorded =
        new Trace(
            1,
            trace.build().events().stream()
                .map(event -> event.equals(call) ? timedOut : event)
                .toList());

    assertThat(
            new IssueOrder(new Recording(List.of(recorded)))
                .listActors(createBranches(late), late, early))
        .isEqualTo(ordered ? List.of(0, 1) : List.of());
  }

  /** The first request responds at 200, and the two clocks differ by at most 10 microseconds. */
  @ParameterizedTest
  @CsvSource({
    "230, 9, true, 0",
    "205, 9, true, 0",
    "195, 5, true, 0",
    "195, 9, false, 1",
    "180, 5, false, 0"
  })
  void keepsAnIssueOrderThatClockErrorHides(
      long nextStartMicros, long readValue, boolean ordered, int uncertainCount) {
    trace
        .addAccess(150, AccessType.WRITE, "state", 5)
        .addForkedAccess(900, AccessType.WRITE, "state", VALUE);
    TraceBuilder next =
        new TraceBuilder(2, nextStartMicros, 400)
            .addAccess(300, AccessType.READ, "state", readValue)
            .addAccess(350, AccessType.WRITE, "state", 6);
    Planner planner =
        new Planner(TraceBuilder.createCandidate(next, trace), Declarations.NONE, service -> true);

    assertThat(planner.planPair().orElseThrow().issueOrder())
        .isEqualTo(ordered ? List.of(0, 1) : List.of());
    assertThat(planner.planUncertainIssueOrders()).hasSize(uncertainCount);
  }

  @ParameterizedTest
  @CsvSource({"71, true", "72, false"})
  void allowsIssueOrderAcrossTwoMessagesOnlyForTheReturnedId(long cancelledId, boolean possible) {
    trace
        .setExchange("/orders", "{\"id\":71}")
        .addAccess(150, AccessType.APPEND, "created", 1)
        .setMessage(1);
    TraceBuilder stock =
        new TraceBuilder(2, 210, 500)
            .setMessage(1)
            .addAccess(490, AccessType.APPEND, "reserved", 1)
            .setMessage(2);
    TraceBuilder payment =
        new TraceBuilder(3, 600, 700).setMessage(2).addAccess(750, AccessType.WRITE, "payment", 1);
    TraceBuilder cancel =
        new TraceBuilder(4, 300, 400)
            .setExchange("/orders/" + cancelledId + "/cancel", "ok")
            .addAccess(350, AccessType.READ, "payment", 0);
    Planner planner =
        new Planner(
            TraceBuilder.createCandidate(cancel, payment, stock, trace),
            Declarations.NONE,
            service -> true);

    assertThat(planner.planPair().orElseThrow().issueOrder()).isEmpty();
    assertThat(planner.planUncertainIssueOrders().stream().map(ReplayPlan::issueOrder).toList())
        .isEqualTo(possible ? List.of(List.of(1, 0)) : List.of());
  }

  private List<Integer> listActors(Event forked, Event other) {
    return new IssueOrder(new Recording(List.of(trace.build())))
        .listActors(createBranches(forked), forked, other);
  }

  private ActorSet createBranches(Event forked) {
    return new ActorSet.Branches(
        trace.build().findRootEntry().orElseThrow(), forked.getPath().getPrefix(1), List.of());
  }
}
