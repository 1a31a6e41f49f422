package io.raceproof.replay.experiment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.oracle.experiment.Probe;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.replay.plan.Recording;
import io.raceproof.replay.plan.TraceBuilder;
import io.raceproof.replay.schedule.ComparedValues;
import io.raceproof.replay.schedule.Feasibility;
import io.raceproof.replay.schedule.RunResult;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProbeRunnerTest {
  @Test
  void readerKeepsItsEntryIfOneOfItsEventsWasBorrowed() {
    TraceBuilder reader = createReader(1);
    Trace unrelated = new Trace(2, List.of(createReader(2).getLastEvent()));
    List<Trace> borrowed = List.of(new Trace(1, List.of(reader.getLastEvent())), unrelated);

    Recording recording =
        new Recording(ProbeRunner.mergeTraces(Map.of(1L, reader.build()), borrowed).toList());

    assertThat(recording.listTraces()).containsExactly(reader.build(), unrelated);
  }

  @Test
  void eachFurtherClientDrawsItsOwnUuids() {
    assertThat(
            Stream.of(Map.<String, String>of(), Map.of("u17", "u27"), Map.of("u17", "u37"))
                .map(
                    substitutions ->
                        ProbeRunner.computeUuidMask(new Probe(1, substitutions), false)))
        .startsWith(0L)
        .doesNotHaveDuplicates();
  }

  @Test
  void runThatEndsBeforeTheResponseIsNoResult() {
    Trace reader = createReader(1).build();
    Event root = reader.findRootEntry().orElseThrow();
    RunStep read = new RunStep(0, "read", reader.events().get(1), RunStep.Execution.LIVE);
    RunStep response = new RunStep(0, "entry", root, RunStep.Execution.INJECTED);

    assertThatThrownBy(() -> ProbeRunner.requireAnswer(root, createResult(read)))
        .isInstanceOf(UnansweredProbeException.class);
    assertThat(ProbeRunner.requireAnswer(root, createResult(read, response)).steps())
        .containsExactly(read, response);
  }

  @Test
  void runWithAnotherDoubtIsNoResult() {
    Event root = createReader(1).build().findRootEntry().orElseThrow();
    RunResult result =
        createResultWithDoubt(
            new Verdict.Inconclusive("No consumer polled", ""),
            new RunStep(0, "entry", root, RunStep.Execution.INJECTED));

    assertThatThrownBy(() -> ProbeRunner.requireAnswer(root, result))
        .isInstanceOf(UnansweredProbeException.class)
        .hasMessageContaining("No consumer polled");
  }

  private static RunResult createResult(RunStep... steps) {
    return createResultWithDoubt(null, steps);
  }

  private static RunResult createResultWithDoubt(Verdict.Inconclusive doubt, RunStep... steps) {
    return new RunResult(
        new Run(List.of(0), List.of(steps), new StoreState(List.of())),
        List.of(),
        List.of(),
        List.of(),
        doubt,
        /* blocked= */ false,
        List.of(),
        Feasibility.FEASIBLE,
        ComparedValues.of(List.of()),
        List.of(),
        /* checkpoint= */ null);
  }

  private static TraceBuilder createReader(long traceId) {
    return new TraceBuilder(traceId, 100, 140).addAccess(110, AccessType.READ, "generation", 1);
  }
}
