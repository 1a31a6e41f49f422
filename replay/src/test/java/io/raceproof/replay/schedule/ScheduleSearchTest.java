package io.raceproof.replay.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.TraceBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScheduleSearchTest {
  @Test
  void triesEachWinnerOfReadModifyWrite() {
    assertThat(listSchedules(AccessType.READ, AccessType.WRITE))
        .containsExactly(
            new Schedule(Schedule.Mode.SUSPECT, List.of(new Schedule.Segment(0, 1)), List.of(1, 0)),
            new Schedule(
                Schedule.Mode.SUSPECT, List.of(new Schedule.Segment(1, 1)), List.of(0, 1)));
  }

  @Test
  void needsNoRunForSingleAtomicCommands() {
    assertThat(listSchedules(AccessType.UPDATE)).isEmpty();
  }

  @Test
  void needsNoRunForCommutingAdditions() {
    assertThat(listSchedules(AccessType.INCREMENT, AccessType.APPEND)).isEmpty();
  }

  @Test
  void listsOrdersOfEverySubset() {
    assertThat(ScheduleSearch.listOrders(List.of(0, 1, 2)))
        .hasSize(15)
        .doesNotHaveDuplicates()
        .startsWith(List.of(0));
  }

  /** Searches two requests that each perform {@code types} on one key. */
  private static List<Schedule> listSchedules(AccessType... types) {
    List<TraceBuilder> traces =
        List.of(new TraceBuilder(1, 100, 200), new TraceBuilder(2, 101, 200));
    for (int index = 0; index < 2 * types.length; index++) {
      traces
          .get(index / types.length)
          .addAccess(110 + 10L * index, types[index % types.length], "stock", 1);
    }
    ReplayPlan plan = TraceBuilder.planPair(traces.get(0), traces.get(1), Declarations.NONE);
    Counterparts counterparts = new Counterparts(plan);
    return new ScheduleSearch(
            plan.listActors().stream()
                .map(
                    actor ->
                        plan.eventsByActor().get(actor).stream()
                            .skip(1)
                            .map(
                                event ->
                                    new RunStep(
                                        actor,
                                        counterparts.getStepKey(event),
                                        event,
                                        RunStep.Execution.LIVE))
                            .toList())
                .toList())
        .listSchedules(counterparts);
  }
}
