package io.raceproof.replay.proof;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.replay.plan.TraceBuilder;
import io.raceproof.stores.api.Placeholder;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AmbiguousCountersTest {
  @ParameterizedTest
  @CsvSource({
    "200, INCR references -> 1, true",
    "300, INCR references -> 1, false",
    "200, DECR references -> -1, false"
  })
  void listsBothStartValuesOfOverlappingIncrementsThatCancelOut(
      long micros, String exchange, boolean ambiguous) {
    TraceBuilder release = new TraceBuilder(1, 100, 900).addRedis(200, "DECR references -> 0");
    TraceBuilder other = new TraceBuilder(2, 101, 900).addRedis(micros, exchange);

    assertThat(
            AmbiguousCounters.listCounters(
                TraceBuilder.planPair(release, other, Declarations.NONE)))
        .map(Placeholder::alternatives)
        .isEqualTo(ambiguous ? List.of(List.of("0", "1")) : List.of());
  }
}
