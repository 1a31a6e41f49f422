package io.raceproof.replay.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.TraceBuilder;
import io.raceproof.stores.api.StateSample;
import io.raceproof.stores.api.UnknownRead;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IntroducedStateTest {
  @ParameterizedTest
  @CsvSource({
    "lock, lock, SUSPECT, true, true",
    "lock, lock, SUSPECT, false, false",
    "member, stock, REFERENCE, true, true",
    "member, stock, SUSPECT, true, false",
    "stock, stock, REFERENCE, true, false",
    "stock, stock, SUSPECT, true, false"
  })
  void explainsOnlyReadsThatCannotInventAHarm(
      String readKey, String writtenKey, Schedule.Mode mode, boolean mayBeNew, boolean expected) {
    ReplayPlan plan =
        TraceBuilder.planPair(
            new TraceBuilder(1, 100, 200).addAccess(110, AccessType.WRITE, "stock", 1),
            new TraceBuilder(2, 100, 200).addAccess(120, AccessType.WRITE, "stock", 2),
            Declarations.NONE);
    Event read = new TraceBuilder(3, 0, 0).addAccess(0, AccessType.READ, readKey, 0).getLastEvent();
    Event write =
        new TraceBuilder(4, 0, 0).addAccess(0, AccessType.WRITE, writtenKey, 1).getLastEvent();
    IntroducedState state =
        new IntroducedState(
            plan, mode, List.of(new RunStep(0, "write", write, RunStep.Execution.LIVE)));

    assertThat(
            state.explainsRead(
                new UnknownRead(
                    read.getId(),
                    read.accesses().get(0).resource(),
                    false,
                    "",
                    "",
                    List.of(),
                    "",
                    mayBeNew,
                    StateSample.NONE)))
        .isEqualTo(expected);
  }
}
