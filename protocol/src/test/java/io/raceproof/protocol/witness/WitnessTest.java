package io.raceproof.protocol.witness;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class WitnessTest {
  private static final Witness WITNESS =
      new Witness(
          Signature.of(1, 2, 3),
          4,
          Anomaly.NONE,
          5,
          new EventId(6, StepPath.of(1)),
          new EventId(7, StepPath.of(1)),
          List.of(),
          8,
          9);

  @Test
  void absentSampleGroupsAddNoJsonField() throws IOException {
    byte[] json = Json.encodeValue(WITNESS);

    assertThat(Json.MAPPER.readTree(json).has("sample_groups")).isFalse();
    assertThat(Json.MAPPER.readValue(json, Witness.class)).isEqualTo(WITNESS);
  }

  @Test
  void sampleGroupsSurviveJson() throws IOException {
    Witness sampled = WITNESS.withSampleGroups(new SampleGroups(List.of(1L), List.of(2L, 3L)));

    assertThat(Json.MAPPER.readValue(Json.encodeValue(sampled), Witness.class)).isEqualTo(sampled);
  }
}
