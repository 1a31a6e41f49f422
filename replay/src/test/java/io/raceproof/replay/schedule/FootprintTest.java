package io.raceproof.replay.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.replay.plan.TraceBuilder;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FootprintTest {
  @ParameterizedTest
  @CsvSource({
    "PUT, /prices/7, RECORDED, STATE",
    "PATCH, /prices/7, RECORDED, STATE",
    "PUT, /prices/8, RECORDED, NONE",
    "POST, /prices/7, RECORDED, NONE",
    "PUT, /prices/7, LIVE, NONE"
  })
  void stubbedReplacementsOfOneResourceRace(
      String method, String secondUri, RunStep.Execution execution, Footprint.Dependence expected) {
    List<RunStep> steps =
        List.of(
            new RunStep(0, "0 call#0", createCall(1, method, "/prices/7"), execution),
            new RunStep(1, "1 call#0", createCall(2, method, secondUri), execution));

    List<Footprint> footprints =
        Footprint.listAll(
            new RunResult(
                new Run(List.of(0, 1), steps, new StoreState(List.of())),
                steps,
                List.of(),
                List.of(),
                /* doubt= */ null,
                /* blocked= */ false,
                List.of(),
                Feasibility.FEASIBLE,
                ComparedValues.of(List.of()),
                List.of(),
                /* checkpoint= */ null));

    assertThat(footprints.get(0).findDependence(footprints.get(1))).isEqualTo(expected);
  }

  private static Event createCall(long traceId, String method, String uri) {
    Event call = new TraceBuilder(traceId, 100, 140).addCall(110, 120, uri, "").getLastEvent();
    Operation operation = call.operation();
    return call.withOperation(
        new Operation(
            operation.protocol(),
            operation.target(),
            new RecordedRequest(method, uri, List.of(), HttpBody.of(Bytes.EMPTY)).encode(),
            operation.response(),
            operation.completion()));
  }
}
