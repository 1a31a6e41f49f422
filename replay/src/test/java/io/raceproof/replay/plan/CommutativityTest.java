package io.raceproof.replay.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.event.Event;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommutativityTest {
  @ParameterizedTest
  @CsvSource({"INCRBY wallet:7 -20 -> 20, true", "INCRBY wallet:7 500 -> 540, false"})
  void incrementsAtOneSiteCommuteOnlyWithEqualAmounts(String secondExchange, boolean expected) {
    TraceBuilder trace =
        new TraceBuilder(1, 100, 140)
            .addRedis(110, "INCRBY wallet:7 -20 -> 40")
            .addRedis(120, secondExchange);
    List<Event> events = trace.build().events();

    assertThat(
            Commutativity.commuteOn(
                trace.getLastEvent().accesses().get(0).resource(), events, events))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "RPUSH log a -> 7, LTRIM log -9 -1 -> OK, true",
    "LPUSH log a -> 7, LTRIM log 0 8 -> OK, true",
    "RPUSH log a -> 8, LTRIM log -9 -1 -> OK, false",
    "LPUSH log a b -> 6, LTRIM log 0 8 -> OK, false",
    "RPUSH log a -> 7, LTRIM log 1 -1 -> OK, false",
    "RPUSH log a -> 7, LREM log 0 b -> 1, false",
    "RPUSH log a -> 7, LLEN log -> 7, false",
    "LTRIM log -9 -1 -> OK, RPUSH log a -> 7, false"
  })
  void appendsCommuteWhileTheirTrimsCanRemoveNothing(
      String firstExchange, String secondExchange, boolean expected) {
    TraceBuilder trace =
        new TraceBuilder(1, 100, 140).addRedis(110, firstExchange).addRedis(120, secondExchange);
    List<Event> events = trace.build().events();

    assertThat(
            Commutativity.commuteOn(
                trace.getLastEvent().accesses().get(0).resource(), events, events))
        .isEqualTo(expected);
  }
}
