package io.raceproof.replay.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.replay.plan.Planner;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.TraceBuilder;
import io.raceproof.testsupport.KnownBug;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScheduleSearchTest {
  @Property(tries = 3000)
  void reachesEveryOutcomeOfTwoActors(@ForAll long seed) {
    assertComplete(generateProgram(seed, 2, 6, false));
  }

  @Property(tries = 1000)
  void reachesEveryOutcomeOfThreeActors(@ForAll long seed) {
    assertComplete(generateProgram(seed, 3, 3, false));
  }

  @Property(tries = 3000)
  void reachesEveryOutcomeAroundHiddenMonitors(@ForAll long seed) {
    assertComplete(generateProgram(seed, 2, 6, true));
  }

  @Property(tries = 500)
  void reachesEveryOutcomeBehindPassThroughServices(@ForAll long seed) {
    ModelProgram.Instruction call =
        new ModelProgram.Instruction(ModelProgram.Opcode.CALL, "x", false);
    assertComplete(
        new ModelProgram(
            generateProgram(seed, 2, 4, true).actors().stream()
                .map(actor -> Stream.concat(Stream.of(call, call), actor.stream()).toList())
                .toList()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"READ x, WRITE x", "READ x locked, WRITE x locked, WRITE y locked, READ z"})
  void runsNoFurtherSchedulesBehindPassThroughServices(String actor) {
    String proxied = "CALL x, ".repeat(4) + actor;

    assertThat(searchProgram(ModelProgram.parse(proxied, proxied)).size())
        .isLessThanOrEqualTo(searchProgram(ModelProgram.parse(actor, actor)).size() + 1);
  }

  @Test
  void refillsWarmCacheBetweenEvictionAndCommit() {
    // Alone, the reader finds x and never reads y.
    assertComplete(ModelProgram.parse("DELETE x, WRITE y", "CLAIM x, READ y"));
  }

  @Test
  void storesDrawnNumbersInReverse() {
    assertComplete(ModelProgram.parse("DRAW y, WRITE x", "DRAW y, WRITE x"));
  }

  /** Each count includes the two serial orders, and production's order if that is another. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "WRITE x; 2",
        "ADD x, ADD y, ADD z, ADD x, ADD y, ADD z; 3",
        "READ x, WRITE x; 4",
        "ADD y, ADD z, READ x, ADD y, ADD z, WRITE x, ADD y, ADD z; 7",
        "READ x locked, WRITE x locked; 4"
      })
  void runsFewSchedules(String actor, int expectedRunCount) {
    assertThat(searchProgram(ModelProgram.parse(actor, actor))).hasSize(expectedRunCount);
  }

  @Test
  void triesSinglePreemptionsFirst() {
    String actor = "READ x, WRITE x, READ y, WRITE y";
    assertThat(searchProgram(ModelProgram.parse(actor, actor)).keySet())
        .extracting(schedule -> schedule.segments().size())
        .filteredOn(segmentCount -> segmentCount > 0)
        .startsWith(1, 1, 1, 1, 1, 1)
        .contains(2);
  }

  @Test
  void estimatesProductionOrderFromRecordedTimes() {
    TraceBuilder slow =
        new TraceBuilder(1, 100, 200)
            .addAccess(110, AccessType.READ, "x", 1)
            .addAccess(150, AccessType.WRITE, "x", 2);
    TraceBuilder fast =
        new TraceBuilder(2, 101, 200)
            .addAccess(120, AccessType.READ, "x", 1)
            .addAccess(130, AccessType.WRITE, "x", 2);
    ReplayPlan plan = TraceBuilder.planPair(slow, fast, Declarations.NONE);
    assertThat(ScheduleSearch.estimateProductionSchedule(plan, new Counterparts(plan)))
        .isEqualTo(
            new Schedule(
                Schedule.Mode.SUSPECT,
                List.of(new Schedule.Segment(0, 1), new Schedule.Segment(1, 2)),
                List.of(0, 1)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"READ x, WRITE z; true", "READ x, WRITE x; false"})
  void recognizesRunsThatEqualASerialOrder(String preempted, boolean expectedSerial) {
    RunResult result =
        ModelProgram.parse(preempted, "ADD y, WRITE x")
            .executeSchedule(OperationOrder.createSchedule(List.of(0, 1), 2))
            .result();

    assertThat(result.isSerialPair()).isEqualTo(expectedSerial);
    assertThat(List.of(result.isAtomic(0), result.isAtomic(1))).containsExactly(false, true);
  }

  @Test
  void listsOrdersOfEverySubset() {
    assertThat(ScheduleSearch.listOrders(List.of(0, 1, 2)))
        .hasSize(15)
        .doesNotHaveDuplicates()
        .startsWith(List.of(0));
  }

  @Test
  @KnownBug("increment-orders")
  void reachesOrdersOfUsedIncrementsThatNeedTwoPreemptions() {
    String actor = "DRAW x, DRAW y, DRAW z, DRAW x";
    assertComplete(ModelProgram.parse(actor, actor));
  }

  private static void assertComplete(ModelProgram program) {
    assertThat(Set.copyOf(searchProgram(program).values()))
        .as("%s", program)
        .isEqualTo(program.enumerateOutcomes());
  }

  private static ModelProgram generateProgram(
      long seed, int actorCount, int maxLength, boolean withMonitor) {
    SplittableRandom random = new SplittableRandom(seed);
    List<ModelProgram.Opcode> opcodes =
        List.copyOf(
            EnumSet.complementOf(
                withMonitor || actorCount > 2
                    ? EnumSet.of(
                        ModelProgram.Opcode.DRAW,
                        ModelProgram.Opcode.CALL,
                        ModelProgram.Opcode.RECEIVE)
                    : EnumSet.of(ModelProgram.Opcode.DRAW, ModelProgram.Opcode.CALL)));
    Supplier<ModelProgram.Instruction> instructions =
        () ->
            new ModelProgram.Instruction(
                opcodes.get(random.nextInt(opcodes.size())),
                List.of("x", "y", "z").get(random.nextInt(3)),
                withMonitor && random.nextBoolean());
    return new ModelProgram(
        Stream.generate(
                () ->
                    Stream.generate(instructions)
                        .limit(random.nextLong(2, maxLength + 1L))
                        .toList())
            .limit(actorCount)
            .toList());
  }

  /** Returns the outcome of each run, in the order of the search. */
  private static Map<Schedule, ModelProgram.Outcome> searchProgram(ModelProgram program) {
    List<TraceBuilder> traces =
        LongStream.rangeClosed(1, program.actors().size())
            .mapToObj(
                traceId ->
                    new TraceBuilder(traceId, 100, 200).addAccess(110, AccessType.WRITE, "x", 1))
            .toList();
    ReplayPlan plan =
        new Planner(
                TraceBuilder.createCandidate(traces.toArray(TraceBuilder[]::new)),
                Declarations.NONE,
                service -> true)
            .planTracesOf(traces.stream().map(TraceBuilder::getLastEvent).toList());
    ScheduleSearch search = new ScheduleSearch(plan, new Counterparts(plan));
    ScheduleSearch.listOrders(plan.listActors()).stream()
        .filter(order -> order.size() == traces.size())
        .forEach(search::addSerialSuspect);
    Map<Schedule, ModelProgram.Outcome> outcomes = new LinkedHashMap<>();
    for (Optional<Schedule> next = search.takeSchedule();
        next.isPresent();
        next = search.takeSchedule()) {
      ModelProgram.Execution execution = program.executeSchedule(next.get());
      search.addResult(next.get(), execution.result());
      outcomes.put(next.get(), execution.outcome());
    }
    return outcomes;
  }
}
