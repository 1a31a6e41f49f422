package io.raceproof.replay.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParallelBranchesTest {
  @ParameterizedTest
  @CsvSource({
    "110, true, -1, false",
    "140, true, 2, false",
    "140, false, -1, true",
    "170, true, -1, true"
  })
  void placesAThirdBranchAsProductionDid(
      long micros, boolean withOverlapping, int expectedActor, boolean deferred) {
    TraceBuilder builder = new TraceBuilder(1, 100, 200);
    List<Event> writes =
        LongStream.of(micros, 130, 150)
            .mapToObj(
                each ->
                    builder
                        .addForkedAccess(each, AccessType.WRITE, "quote", ValueSummary.ofNumber(1))
                        .getLastEvent())
            .toList();
    Event third = writes.get(0);
    Witness witness =
        new Witness(
            Signature.of(0, 0, 0),
            0,
            Anomaly.NONE,
            third.accesses().get(0).resource().hashKey(),
            writes.get(1).getId(),
            writes.get(2).getId(),
            List.of(),
            130,
            151);
    Trace trace = builder.build();

    ActorSet.Branches actors =
        new ParallelBranches(trace, witness, writes.get(1), writes.get(2))
            .createActors(trace.findRootEntry().orElseThrow(), withOverlapping);

    assertThat(writes)
        .extracting(write -> actors.findActor(0, write.position().label()))
        .containsExactly(expectedActor, 0, 1);
    assertThat(actors.isDeferred(third)).isEqualTo(deferred);
  }
}
