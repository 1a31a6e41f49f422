package io.raceproof.replay.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.Scope;
import io.raceproof.replay.plan.TraceBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class InertQueueTest {
  private final ReplayPlan plan =
      TraceBuilder.planPair(createOrder(1), createOrder(2), Declarations.NONE)
          .withScope(Scope.ANY_ORDER);

  @Test
  void reversesTwoPublishesOnlyIfTheirConsumerUsesACoupledKey() {
    assertThat(countReversals(AccessType.WRITE, "stock")).isOne();
    assertThat(countReversals(AccessType.APPEND, "orders")).isZero();
  }

  /** Each actor publishes one message, whose delivery has one access. */
  private long countReversals(AccessType type, String key) {
    List<RunStep> publishes = new ArrayList<>();
    List<RunStep> steps = new ArrayList<>();
    for (int actor : plan.listActors()) {
      MessageLink link = new MessageLink(actor + 1, /* orderingKey= */ 7);
      TraceBuilder publisher =
          new TraceBuilder(actor + 1, 100, 140).addAccess(110, AccessType.APPEND, "queue", 1);
      Operation operation = publisher.getLastEvent().operation();
      publishes.add(createStep(actor, publisher.setMessage(operation, link).getLastEvent()));
      steps.add(publishes.get(actor));
      new TraceBuilder(actor + 11, 120, 130)
          .setMessage(operation, link)
          .addAccess(125, type, key, 1)
          .build()
          .events()
          .forEach(event -> steps.add(createStep(actor, event)));
    }
    ScheduleSearch search = new ScheduleSearch(plan, new Counterparts(plan));
    search.addRun(
        new RunResult(
            new Run(plan.listActors(), steps, new StoreState(List.of())),
            publishes,
            List.of(),
            List.of(),
            /* doubt= */ null,
            /* blocked= */ false,
            List.of(),
            Feasibility.FEASIBLE,
            ComparedValues.of(List.of()),
            List.of(),
            /* checkpoint= */ null));
    return Stream.generate(search::takeSchedule)
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow)
        .filter(new Schedule(Schedule.Mode.SUSPECT, List.of(), List.of(1, 0))::equals)
        .count();
  }

  private static RunStep createStep(int actor, Event event) {
    return new RunStep(actor, actor + " " + event.getId() + "#0", event, RunStep.Execution.LIVE);
  }

  private static TraceBuilder createOrder(long traceId) {
    return new TraceBuilder(traceId, 100, 140)
        .addAccess(110 + traceId, AccessType.APPEND, "orders", traceId)
        .addAccess(130 + traceId, AccessType.WRITE, "stock", traceId);
  }
}
