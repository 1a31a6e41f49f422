package io.raceproof.replay.experiment;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.oracle.experiment.Probe;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Trace;
import io.raceproof.replay.plan.Recording;
import io.raceproof.replay.plan.TraceBuilder;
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

  private static TraceBuilder createReader(long traceId) {
    return new TraceBuilder(traceId, 100, 140).addAccess(110, AccessType.READ, "generation", 1);
  }
}
